package transport

import "time"

// A machine that is frozen or has lost power closes no connection, and a killed process
// closes its own only after its memory is freed. To notice either well before an election
// timeout, hosts that share groups keep a rhythm: each says something to the other every
// few beats, which under load costs nothing. A peer is suspected once it has been silent
// for much longer than it has lately ever been. So a noisy peer is given more time, up to
// the election timeout, and a wrong suspicion is not repeated: that silence counts too.
//
// Time is counted in this host's own beats, so that it does not blame its peers for its own pauses.
const (
	// minBeat is the beat, unless that would be less than a beatsPerTimeout-th of the election timeout.
	minBeat, beatsPerTimeout = 20 * time.Millisecond, 50
	// speakingBeats is the longest silence of a host with up to peersPerRhythm peers. One with more
	// keeps a slower rhythm, and one with more than maxRhythmPeers keeps none.
	speakingBeats, peersPerRhythm, maxRhythmPeers = 2, 16, 64
	// A peer is suspected after suspectBeats, and latenessFactor times its worst lateness.
	suspectBeats, latenessFactor = 5, 4
	// Nobody is suspected before learningBeats have been watched. Lateness is remembered
	// for between one and two times memoryBeats.
	learningBeats, memoryBeats = 250, 1500
)

// rhythm is what is known of one peer's. It belongs to the goroutine that beats.
type rhythm struct {
	watched       int // beats since the peer connected
	silent, quiet int // beats since it last spoke, and since we did
	// lateness and earlierLateness are by how much its longest silences overran, in this span of memory and the last.
	lateness, earlierLateness int
}

// beat advances by one beat, which itself came late by some. It reports whether the peer is now to be suspected.
func (r *rhythm) beat(heard bool, ownLateness int) (suspect bool) {
	if r.watched++; r.watched%memoryBeats == 0 {
		r.lateness, r.earlierLateness = 0, r.lateness
	}
	r.lateness = max(r.lateness, ownLateness) // what delays this machine may well delay the next
	if r.silent++; heard {
		r.lateness, r.silent = max(r.lateness, r.silent-speakingBeats), 0
	}
	patience := suspectBeats + latenessFactor*max(r.lateness, r.earlierLateness)
	return r.silent == patience && patience < beatsPerTimeout && r.watched > learningBeats
}

// keepRhythm speaks to the peers that KeepConnected has named, and listens to them.
func (t *Transport) keepRhythm() {
	beat := max(minBeat, t.opts.ElectionTimeout/beatsPerTimeout)
	timer := time.NewTimer(beat)
	defer timer.Stop()
	var peers []*peer
	for last, wanted := time.Now(), 0; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		}
		ownLateness := int(time.Since(last)/beat) - 1
		gap := speakingBeats * (1 + (wanted-1)/peersPerRhythm)
		resting := !keepsRhythm(wanted)
		wanted, peers = 0, t.allPeers(peers[:0])
		for _, p := range peers {
			isWanted, listening, delivering := p.attention()
			if isWanted {
				wanted++
			}
			if resting || !isWanted || !listening {
				p.rhythm = rhythm{}
				continue
			}
			p.speak(gap)
			if p.rhythm.beat(p.heard.Swap(false) || delivering, ownLateness) {
				t.opts.Down(p.host)
			}
		}
		last = time.Now()
		if keepsRhythm(wanted) {
			timer.Reset(beat)
		} else {
			timer.Reset(beatsPerTimeout * beat)
		}
	}
}

// keepsRhythm reports whether a host with so many peers does.
func keepsRhythm(peers int) bool { return peers > 0 && peers <= maxRhythmPeers }

// attention reports whether KeepConnected has lately named the peer, whether anything can
// be heard from it, and whether a reader is busy with what it has said, and so hears nothing.
func (p *peer) attention() (wanted, listening, delivering bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id := range p.lanes {
		for _, c := range p.lanes[id].conns {
			delivering = delivering || (c != nil && c.waitingSince.Load() == notWaiting)
		}
	}
	return p.isWanted(p.t.ticks.Load()), p.lanes[controlLane].current != nil, delivering
}

// speak sends a keepalive if nothing else has been sent for gap beats.
func (p *peer) speak(gap int) {
	if p.rhythm.quiet++; p.spoke.Swap(false) {
		p.rhythm.quiet = 1
	}
	if p.rhythm.quiet < gap {
		return
	}
	l := &p.lanes[controlLane]
	p.mu.Lock()
	c, idle := l.current, l.idle()
	if idle {
		c.writing = true
	}
	p.mu.Unlock()
	if idle {
		c.tryWriteFrames(p, keepalive)
		l.endWrite(c)
		p.spoke.Store(false)
		p.rhythm.quiet = 0
	}
}
