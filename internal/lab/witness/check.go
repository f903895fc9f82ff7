package witness

import (
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/anishathalye/porcupine"
)

// Limits are fixed before a run.
type Limits struct {
	Pause  time.Duration // the longest that one election may take
	Search time.Duration // Porcupine's time for one object; running out is a failure
}

// A Verdict is what Check found. The promises hold if Broken is empty.
type Verdict struct {
	Broken  []string
	spans   []*span
	counts  map[string]int
	objects int
}

// A span runs from one mark to the next.
type span struct {
	Mark
	end                             int64
	writes, reads, refused, unknown int
	pause                           time.Duration
	pauseAt                         int64
	pauseGroup                      int
}

// Check checks a history against the promises.
func Check(history []Attempt, marks []Mark, limits Limits) *Verdict {
	v := &Verdict{counts: map[string]int{}}
	features := int64(math.MaxInt64)
	for _, m := range marks {
		switch m.Kind {
		case markFeatures:
			features = min(features, m.At)
		case markFailed:
			v.fail("operator: %s", m.Text)
		default:
			if n := len(v.spans); n > 0 {
				v.spans[n-1].end = m.At
			}
			v.spans = append(v.spans, &span{Mark: m, end: m.At})
		}
	}
	objects := map[string][]*Attempt{}
	for i := range history {
		a := &history[i]
		objects[a.Object] = append(objects[a.Object], a)
		v.count(a)
		if a.Op == opMSet && a.Error == "" && a.Return < features {
			v.fail("P3: an MSET of %s was accepted before every voter could have agreed", a.Object)
		}
		if !a.inOrder() {
			v.fail("a pipeline ran out of order: %s %s of %s got %s", a.Op, a.Value, a.Object, a.Reply)
		}
		if !a.documented() {
			v.fail("%s of %s got the undocumented error %s", a.Op, a.Object, a.Error)
		}
	}
	if v.objects = len(objects); v.objects == 0 {
		v.fail("the history is empty")
	}
	v.checkReadBack(history, objects)
	v.checkPauses(history, limits.Pause)
	v.checkOverload(history)
	v.checkOrder(objects, limits.Search)
	return v
}

func (v *Verdict) fail(format string, args ...any) {
	v.Broken = append(v.Broken, fmt.Sprintf(format, args...))
}

func (v *Verdict) count(a *Attempt) {
	switch {
	case a.Error != "" && a.Stream != "":
		v.counts["error "+a.Error+", "+a.Stream]++
	case a.Error != "":
		v.counts["error "+a.Error]++
	case a.Stream != "":
		v.counts["answered "+a.Op+", "+a.Stream]++
	case a.Final:
		v.counts["read back"]++
	case a.Replay:
		v.counts["answered again"]++
	case a.ID != "":
		v.counts["answered "+a.Op+" with an id"]++
	default:
		v.counts["answered "+a.Op]++
	}
	for _, s := range v.spans {
		if a.Error == diskFull && s.Kind == markOne && s.At <= a.Call && a.Return < s.end {
			v.fail("P5: %s of %s was refused for want of room in %q, where a quorum has some", a.Op, a.Object, s.Text)
		}
		switch {
		case a.Return < s.At || a.Return >= s.end:
		case a.refused():
			s.refused++
		case a.Error != "":
			s.unknown++
		case a.Op == opGet:
			s.reads++
		default:
			s.writes++
		}
	}
}

// checkReadBack demands that every host that was ever sent a write for a group
// has answered a final read of each of the group's written objects.
func (v *Verdict) checkReadBack(history []Attempt, objects map[string][]*Attempt) {
	members := map[int]map[string]bool{}
	for _, a := range history {
		if members[a.Group] == nil {
			members[a.Group] = map[string]bool{}
		}
		members[a.Group][a.Host] = true
	}
	for object, attempts := range objects {
		missing, written := maps.Clone(members[attempts[0].Group]), false
		for _, a := range attempts {
			written = written || a.Op != opGet
			if a.Final && a.Error == "" {
				delete(missing, a.Host)
			}
		}
		if written && len(missing) > 0 {
			v.fail("P1, P7: %s was not read back from %v", object, slices.Sorted(maps.Keys(missing)))
		}
	}
}

// checkPauses finds each span's longest time in which some group completed no new write. Clients write all the time, so
// that is a little over the true pause. A pause belongs to the span in which it began. It is cut off at a later mark
// only if that mark allows faults on many replicas, which no group is promised to survive.
func (v *Verdict) checkPauses(history []Attempt, limit time.Duration) {
	done := map[int][]int64{}
	for _, a := range history {
		if done[a.Group] == nil {
			done[a.Group] = []int64{0, math.MaxInt64}
		}
		if a.Op != opGet && a.Error == "" && !a.Replay && (a.Stream == "" || a.Stream == streamFlood) {
			done[a.Group] = append(done[a.Group], a.Return)
		}
	}
	for group, times := range done {
		slices.Sort(times)
		for i, s := range v.spans {
			cut := v.spans[len(v.spans)-1].At
			if j := slices.IndexFunc(v.spans[i+1:], func(s *span) bool { return s.Kind == markMany }); j >= 0 {
				cut = v.spans[i+1+j].At
			}
			next, _ := slices.BinarySearch(times, s.At+1)
			for from := s.At; from < s.end; from, next = times[next], next+1 {
				if pause := time.Duration(min(times[next], cut) - from); pause > s.pause {
					s.pause, s.pauseAt, s.pauseGroup = pause, from, group
				}
			}
		}
	}
	for _, s := range v.spans {
		if s.Kind != markMany && s.pause > limit {
			v.fail("P5: group %d completed no write for %v, from %.1f s into %q", s.pauseGroup, s.pause, s.offset(), s.Text)
		}
	}
}

func (s *span) offset() float64 { return time.Duration(s.pauseAt - s.At).Seconds() }

// checkOverload demands that every command that was sent during an overload was either done or refused as overload.
// Some command must have been refused, or the span was not an overload and shows nothing.
func (v *Verdict) checkOverload(history []Attempt) {
	for _, s := range v.spans {
		if s.Kind != markOverload {
			continue
		}
		busy, others := false, map[string]int{}
		for _, a := range history {
			if s.At <= a.Call && a.Call < s.end {
				busy = busy || a.Busy
				if !a.orderly() {
					others[a.Error]++
				}
			}
		}
		if !busy {
			v.fail("overload: nothing was refused at the door in %q", s.Text)
		}
		for word, n := range others {
			v.fail("overload: %d commands were neither done nor refused at the door in %q, but ended in %s", n, s.Text, word)
		}
	}
}

func (v *Verdict) checkOrder(objects map[string][]*Attempt, search time.Duration) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for object, attempts := range objects {
		cores <- struct{}{}
		wg.Go(func() {
			defer func() { <-cores }()
			ops, differ := operations(attempts)
			result := porcupine.CheckOperationsTimeout(model, ops, search)
			mu.Lock()
			defer mu.Unlock()
			if differ != "" {
				v.fail("P8: request %s, of %s, got two different answers", differ, object)
			}
			switch result {
			case porcupine.Ok:
			case porcupine.Illegal:
				v.fail("P1, P2, P7, P8: no order explains the answers for %s", object)
			default:
				v.fail("the search gave up on %s, which has %d operations", object, len(ops))
			}
		})
	}
	wg.Wait()
}

// Write prints the verdict, and the counts that show what was reached.
func (v *Verdict) Write(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "stage\treplicas hit\tseconds\twrites\treads\trefused\tunknown\tlongest pause, ms\tat second")
	for _, s := range v.spans {
		if s.end > s.At {
			fmt.Fprintf(table, "%s\t%s\t%.0f\t%d\t%d\t%d\t%d\t%d\t%.1f\n", s.Text, s.Kind, time.Duration(s.end-s.At).Seconds(),
				s.writes, s.reads, s.refused, s.unknown, s.pause.Milliseconds(), s.offset())
		}
	}
	fmt.Fprintln(table)
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, v.counts[name])
	}
	fmt.Fprintf(table, "\n%d objects checked, %d findings\n", v.objects, len(v.Broken))
	slices.Sort(v.Broken)
	for _, finding := range v.Broken {
		fmt.Fprintln(table, "BROKEN", finding)
	}
	return table.Flush()
}
