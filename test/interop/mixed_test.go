package interop

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/afloat-raft/afloat/internal/raft"
)

const (
	faultySteps = 4000
	calmSteps   = 3000 // the most that a group may take to recover
)

func TestEveryMixElectsReplicatesAndAgreesUnderFaults(t *testing.T) {
	seeds := uint64(25)
	if os.Getenv("AFLOAT_LONG") != "" {
		seeds = 500
	}
	total := map[string]int{}
	for _, size := range []int{3, 4, 5} {
		for ours := range size + 1 {
			t.Run(fmt.Sprintf("%d afloat %d etcd", ours, size-ours), func(t *testing.T) {
				counts := map[string]int{}
				for seed := range seeds {
					w := newWorld(t, size, ours, seed, counts)
					w.suffer()
					w.recover()
				}
				for _, situation := range situations(ours > 0, ours < size) {
					if counts[situation] == 0 {
						t.Errorf("never reached: %s", situation)
					}
					total[situation] += counts[situation]
				}
			})
		}
	}
	for _, situation := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d  %s", total[situation], situation)
	}
}

// situations lists what the runs of one mix must reach.
func situations(afloat, etcd bool) []string {
	all := []string{"network: lost", "network: overtaken", "network: repeated", "network: cut off"}
	add := func(kind, other string) {
		for _, s := range []string{
			"entry committed", "entries replaced", "leader restarted", "follower restarted", "paused", "elected after " + other,
			"append refused by " + other, "read through " + other, "asked to take over by " + other,
		} {
			all = append(all, kind+": "+s)
		}
	}
	switch {
	case afloat && etcd:
		add("afloat", "etcd")
		add("etcd", "afloat")
	case afloat:
		add("afloat", "afloat")
	default:
		add("etcd", "etcd")
	}
	if afloat {
		all = append(all, "afloat: unsynced writes lost")
	}
	return all
}

func newWorld(t *testing.T, size, ours int, seed uint64, counts map[string]int) *world {
	cryptotest.SetGlobalRandom(t, seed) // etcd draws its timeouts from crypto/rand
	w := &world{
		t: t, name: fmt.Sprintf("seed %d", seed), random: rand.New(rand.NewPCG(seed, uint64(size<<8|ours))), counts: counts,
		inFlight: map[int][]raft.Message{}, cut: map[[2]id]bool{}, leaders: map[uint64]uint64{}, syncSteps: 1,
	}
	var voters []id
	for i := range size {
		voters = append(voters, id(i+1))
	}
	for i, place := range w.random.Perm(size) {
		s := &seat{world: w, id: voters[i]}
		if place < ours {
			s.kind, s.replica = "afloat", newAfloat(s, voters)
		} else {
			s.kind, s.replica = "etcd", newEtcd(s, voters)
		}
		w.seats = append(w.seats, s)
		s.restart()
	}
	return w
}

// suffer runs writes and reads, with a fault about every election timeout.
func (w *world) suffer() {
	for range faultySteps {
		if w.chance(1) {
			w.strike()
		}
		for _, s := range w.seats {
			if w.now >= s.downUntil && s.leads() && w.chance(20) {
				s.replica.propose(fmt.Appendf(nil, "%d at %d", s.id, w.now))
			}
			if w.now >= s.downUntil && w.chance(3) {
				s.read()
			}
		}
		w.advance()
	}
}

// strike starts or ends a fault. Half of them aim at the newest leader.
func (w *world) strike() {
	victim, other := w.seats[w.random.IntN(len(w.seats))], w.seats[w.random.IntN(len(w.seats))]
	if w.newest != nil && w.chance(50) {
		victim = w.newest
	}
	switch w.random.IntN(9) {
	case 0, 1:
		if victim.leads() {
			victim.reached("leader restarted")
		} else {
			victim.reached("follower restarted")
		}
		victim.restart()
		victim.downUntil = w.now + w.random.IntN(2)*w.random.IntN(300)
	case 2, 3: // the victim and perhaps one more are cut off, perhaps one way only
		clear(w.cut)
		inside := func(s *seat) bool { return s == victim || (s == other && len(w.seats) > 3) }
		deaf, mute := w.chance(80), w.chance(80)
		for _, a := range w.seats {
			for _, b := range w.seats {
				if inside(a) && !inside(b) {
					w.cut[[2]id{a.id, b.id}], w.cut[[2]id{b.id, a.id}] = mute, deaf
				}
			}
		}
	case 4:
		clear(w.cut)
	case 5:
		w.lossPercent, w.syncSteps = []int{0, 2, 10, 25}[w.random.IntN(4)], []int{1, 3, 30}[w.random.IntN(3)]
	case 6: // its clock stands still too, so a leader wakes up believing that it leads
		victim.reached("paused")
		victim.downUntil = w.now + w.random.IntN(400)
	default:
		if w.newest != nil && w.newest != other && w.newest.leads() {
			w.newest.replica.handOver(other.id)
		}
	}
}

// recover ends the faults. Every replica must then apply a new entry, and so all before it.
func (w *world) recover() {
	clear(w.cut)
	w.lossPercent, w.syncSteps = 0, 2
	before := uint64(len(w.committed))
	for range calmSteps {
		if w.advance(); !slices.ContainsFunc(w.seats, func(s *seat) bool { return s.applied <= before }) {
			return
		}
		for _, s := range w.seats {
			if w.now >= s.downUntil && s.leads() && w.chance(5) {
				s.replica.propose([]byte("after the faults"))
			}
		}
	}
	w.fail("the group has not recovered")
}
