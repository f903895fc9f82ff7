package store

import "time"

// A switch of backends reads all of the second backend from the device (reread.go), and a rollback waits for that on
// each host in turn. So the reading can be asked for early, while other hosts take their turns. From then on the mirror
// is verified as if the switch were pending: everything that it holds is read again, and so is each snapshot that
// arrives. A switch that is requested within earlyReadingTime does not read the shared snapshots again. It reads all
// else, since the primary backend may have a sound copy of what has been damaged meanwhile.
//
// Nothing of this is saved. It ends with the mirror's session, and with a pause or a verification.

// earlyReadingTime is the greatest age of any reading that a switch relies on, at the moment when it is requested.
const earlyReadingTime = 15 * time.Minute

// earlyRequests numbers the calls of [Store.ReadEarly]. It is under Store.mu.
type earlyRequests struct {
	last uint64
	// withdrawn means that the last request no longer holds.
	withdrawn bool
}

// earlyReading is the reading ahead of a switch that the mirror's session has begun. The zero value is none.
type earlyReading struct {
	begun bool
	began time.Duration
}

// ReadEarly begins the reading that a switch to the second backend needs, if that is the named one. It is paced, and
// changes nothing. A [Store.Migrate] to that backend relies on it for earlyReadingTime, unless withdraw was called
// before.
func (s *Store) ReadEarly(to string) (withdraw func()) {
	driver, _ := s.options.driver(to) // one that reads from its memory is reopened for each switch
	s.mu.Lock()
	defer s.mu.Unlock()
	request := s.earlyAsked.last + 1
	s.earlyAsked = earlyRequests{last: request, withdrawn: s.current().Mirror.Backend != to || !driver.ReadsFromFiles}
	signal(s.mirrorWake)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.earlyAsked.withdrawn = s.earlyAsked.withdrawn || s.earlyAsked.last == request
	}
}

// attendToEarlyReading ends a reading that is too old or was withdrawn, and begins one that was requested. pending must
// have been read from STORE before this call, so that a switch never relies on a reading that was withdrawn first.
func (m *mirror) attendToEarlyReading(pending bool) {
	m.s.mu.Lock()
	asked, now := m.s.earlyAsked, m.s.options.Now()
	m.s.mu.Unlock()
	if !m.approach.pending && (asked.withdrawn || now > m.early.began+earlyReadingTime) {
		m.early = earlyReading{}
	}
	requested := asked.last != m.earlySeen && !asked.withdrawn
	if m.earlySeen = asked.last; requested && !pending && !m.approach.pending && !m.mustReopen {
		m.early, m.rereading = earlyReading{begun: true, began: now}, true
		m.doubtAll()
	}
}

// stillShares reports whether each snapshot that both backends were known to share is still one file. If not, the
// mirror's file may be another than the one that was read.
func (m *mirror) stillShares() bool {
	for _, c := range m.shadows {
		if c.blob.linked && m.s.HasSaved(c.group, c.blob.id.Number) && !m.sharesFile(c.blob.id) {
			return false
		}
	}
	return true
}
