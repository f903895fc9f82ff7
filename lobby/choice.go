package lobby

import (
	"net"
	"time"
)

// handshakeTime is more than a true client needs to show its credential, even from afar.
const handshakeTime = 2 * time.Second

// source is an IPv4 address, or the first half of an IPv6 one, since one machine may have all of the rest.
type source [16]byte

func sourceOf(conn net.Conn) (s source) {
	if addr, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		if copy(s[:], addr.IP.To16()); addr.IP.To4() == nil {
			clear(s[8:])
		}
	}
	return s
}

// leastPromising chooses the stranger to close. That is the oldest, if it has had its time. Otherwise there is
// a flood, in which the oldest may be a true client. So if one source has most of the places, one of its own goes,
// and if most of those have sent nothing, one of these. A newcomer is safe in any case, since it is never the oldest of so many.
func leastPromising(strangers []*Guest) *Guest {
	if time.Since(strangers[0].entered) > handshakeTime {
		return strangers[0]
	}
	most, dominant := dominantSource(strangers)
	var oldest, oldestSilent *Guest
	all, silent := 0, 0
	for i := len(strangers) - 1; i >= 0; i-- {
		if g := strangers[i]; !dominant || g.source == most {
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

// dominantSource finds the source of more than half, if there is one, by the majority vote of Boyer and Moore.
func dominantSource(guests []*Guest) (s source, dominant bool) {
	lead, count := 0, 0
	for _, g := range guests {
		switch {
		case lead == 0:
			s, lead = g.source, 1
		case g.source == s:
			lead++
		default:
			lead--
		}
	}
	for _, g := range guests {
		if g.source == s {
			count++
		}
	}
	return s, 2*count > len(guests)
}
