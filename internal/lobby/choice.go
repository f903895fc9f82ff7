package lobby

import (
	"net"
	"time"
)

// handshakeTime is more than a true client needs to show its credential, even from afar.
const handshakeTime = 2 * time.Second

// In a flood from more than manySources, the one with the most places may well be a true client's.
const manySources = 64

// fewStrangers from one source are no flood.
const fewStrangers = 4

// source is an IPv4 address, or the first half of an IPv6 one, since one machine may have all of the rest.
type source [16]byte

// crowd counts the strangers from one source. The lobby's mutex guards it.
type crowd struct {
	source  source
	size    int
	greeted int // the TLS greetings that they have sent, since the source last had no stranger
}

func sourceOf(conn net.Conn) (s source) {
	if addr, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		if copy(s[:], addr.IP.To16()); addr.IP.To4() == nil {
			clear(s[8:])
		}
	}
	return s
}

// hasMany reports whether a source has more than a few strangers, and at least half as many as the average one. The lobby's mutex must be held.
func (l *Lobby) hasMany(s source) bool {
	c := l.crowds[s]
	return c != nil && c.size > fewStrangers && 2*c.size*len(l.crowds) >= len(l.strangers)
}

// floods reports whether a source has many strangers, has greeted more often than a crowd of true clients could before the first
// of them is admitted, and has never shown a credential. The lobby's mutex must be held.
func (l *Lobby) floods(s source) bool {
	return l.hasMany(s) && l.crowds[s].greeted > 2*l.room && !l.proven[s]
}

// leastPromising chooses the stranger to close. That is the oldest, if it has had its time. Otherwise there is
// a flood, in which the oldest may be a true client. So if some sources have many of the places, one of theirs goes,
// and if most of those have sent nothing, one of these. A newcomer is safe in any case, since it is never the oldest of so many.
func leastPromising(strangers []*Guest) *Guest {
	if time.Since(strangers[0].entered) > handshakeTime {
		return strangers[0]
	}
	most := 0
	for _, g := range strangers {
		most = max(most, g.crowd.size)
	}
	spread := most*manySources < len(strangers)
	var oldest, oldestSilent *Guest
	all, silent := 0, 0
	for i := len(strangers) - 1; i >= 0; i-- {
		if g := strangers[i]; spread || 2*g.crowd.size >= most {
			if oldest, all = g, all+1; g.sent.Load() == 0 {
				oldestSilent, silent = g, silent+1
			}
		}
	}
	if 2*silent > all {
		return oldestSilent
	}
	return oldest
}
