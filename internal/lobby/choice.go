package lobby

import (
	"net"
	"time"
)

// handshakeTime is more than a legitimate client needs to present its credential, even over a long distance.
const handshakeTime = 2 * time.Second

// In a flood from more than manySources sources, the source with the most connections may well be a legitimate
// client's.
const manySources = 64

// Up to fewStrangers unauthenticated connections from one source never count as a flood.
const fewStrangers = 4

// source identifies where a connection comes from. It is an IPv4 address, or the /64 prefix of an IPv6 address, since
// one machine may own the whole prefix.
type source [16]byte

// crowd counts the strangers (unauthenticated connections) from one source. The lobby's mutex guards it.
type crowd struct {
	source  source
	size    int
	greeted int // the TLS ClientHellos that they have sent, since the source last had no stranger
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

// floods reports whether a source is flooding the port. Such a source has many strangers, and has never presented a
// credential. It has also sent more TLS ClientHellos than legitimate clients could before the first of them is
// admitted. The lobby's mutex must be held.
func (l *Lobby) floods(s source) bool {
	return l.hasMany(s) && l.crowds[s].greeted > 2*l.room && !l.proven[s]
}

// leastPromising chooses the stranger to close. It chooses the oldest, if that has had handshakeTime. Otherwise there
// is a flood, and the oldest may be a legitimate client. The candidates are then the strangers from the sources that
// have the most connections. If most candidates have sent nothing, the oldest silent one is closed, and otherwise the
// oldest candidate. A new connection is always safe, since it is never the oldest of so many.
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
