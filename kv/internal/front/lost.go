package front

import (
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// A notice has room for only the latest writes of ioredis, and ends before that library gives up. But ioredis mostly comes back
// to the same door. So the door that has lost a connection keeps all of its recent writes, for as long as they may come again.

const (
	// comesBackWithin is how long ioredis 6 tries at its defaults: twenty times, with 10 s to connect and 5 s between.
	comesBackWithin = 20 * (10 + 5) * time.Second
	// longestResend bounds how long equal writes keep a record alive. They may be those of a killed job's successor.
	longestResend = 3 * resend.Life
	// maxKept bounds the writes that a connection keeps beyond those that its notice would name.
	maxKept = 1 << 20
	// maxLostWeight bounds the writes that a front keeps of lost connections. Each connection counts as maxRecent more.
	maxLostWeight = 4 << 20
)

// lostWrites are the recent writes of one lost connection.
type lostWrites struct {
	machine   uint64
	weight    int
	sorted    func() []resend.Head
	at, until time.Time

	// For redis-py, which sends them again in order, next has each place in inOrder that its resend may have reached.
	inOrder []resend.Head
	next    []int
	passed  map[resend.Head]int // the writes behind those places that have not been reported
}

func (l *lostWrites) has(head resend.Head) bool {
	_, found := slices.BinarySearch(l.sorted(), head)
	return found
}

// losses are a front's lost connections of one library.
type losses struct {
	mu  sync.Mutex    // taken after a queue's
	all []*lostWrites // the latest last
}

// keep records a connection's writes, in place of its earlier record.
func (ls *losses) keep(earlier *lostWrites, machine uint64, life time.Duration, parts [][]resend.Head) *lostWrites {
	heads, now := slices.Concat(parts...), time.Now()
	l := &lostWrites{machine: machine, weight: maxRecent + len(heads), at: now, until: now.Add(life)}
	l.sorted = sync.OnceValue(func() []resend.Head { // Sorting here would delay the notice.
		slices.Sort(heads)
		return heads
	})
	ls.replace(earlier, l)
	return l
}

// keepInOrder records the writes of a pipeline that has begun at one of the starts.
func (ls *losses) keepInOrder(heads []resend.Head, starts []int) {
	ls.replace(nil, &lostWrites{weight: maxRecent + len(heads), at: time.Now(), until: time.Now().Add(resend.Life), inOrder: heads, next: starts, passed: map[resend.Head]int{}})
}

// advance reports whether a write is the next of a pipeline that comes again. A record lasts while writes come that it has not had yet, so a counter does not prolong it.
// It also lasts while they come without a pause on a connection that has run no write, up to longestResend.
// If it is the next of several, it moves them all on, and so many equal writes are reported.
func (ls *losses) advance(head resend.Head, unused bool) (isNext bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now := ls.sweep()
	for _, l := range ls.all {
		moved := false
		for i, at := range l.next {
			if at < len(l.inOrder) && l.inOrder[at] == head {
				l.next[i], moved = at+1, true
			}
		}
		if moved {
			if _, had := l.passed[head]; !had && len(l.passed) > 0 {
				l.until = now.Add(resend.Life)
			} else if unused && now.Sub(l.at) < longestResend && l.until.Sub(now) < goneAfter {
				l.until = now.Add(goneAfter)
			}
			l.passed[head]++
		}
		if !isNext && l.passed[head] > 0 {
			isNext = true
			l.passed[head]--
		}
	}
	return isNext
}

func (ls *losses) sweep() (now time.Time) {
	now = time.Now()
	ls.all = slices.DeleteFunc(ls.all, func(l *lostWrites) bool { return now.After(l.until) })
	return now
}

// replace has the oldest records give way, if there are too many.
func (ls *losses) replace(earlier, l *lostWrites) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.sweep()
	ls.all = append(slices.DeleteFunc(ls.all, func(old *lostWrites) bool { return old == earlier }), l)
	weight := 0
	for i, old := range slices.Backward(ls.all) {
		if weight += old.weight; weight > maxLostWeight {
			ls.all = slices.Delete(ls.all, 0, i+1)
			break
		}
	}
}

// of returns the records of a machine.
func (ls *losses) of(machine uint64) []*lostWrites {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.sweep()
	return slices.DeleteFunc(slices.Clone(ls.all), func(l *lostWrites) bool { return l.machine != machine })
}

// cameBack lets a record end with its notice, or if that has ended, after a notice's life.
// Otherwise a client that crashes at each refusal would be refused for minutes.
func (ls *losses) cameBack(l *lostWrites) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if now := time.Now(); now.Sub(l.at) < resend.Life {
		l.until = l.at.Add(resend.Life)
	} else if l.until.Sub(now) > resend.Life {
		l.until = now.Add(resend.Life)
	}
}
