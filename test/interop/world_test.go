package interop

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

type id = backend.HostID

const (
	group           = 1
	stepTime        = 10 * time.Millisecond
	stepsPerBeat    = 10
	electionTimeout = 10 * stepsPerBeat * stepTime
)

// replica is what the world needs of either implementation.
type replica interface {
	// start runs it from its disk, in place of any earlier run.
	start(boot uint64)
	step(m *raft.Message)
	tick(beat bool)
	leader() (leader id, term uint64)
	propose(data []byte)
	ask(question uint64)
	handOver(to id)
}

// world is one group on a faulty network, and the judge of what its replicas do.
type world struct {
	t      *testing.T
	name   string
	random *rand.Rand
	counts map[string]int
	seats  []*seat
	now    int
	boots  uint64

	inFlight map[int][]raft.Message // by the step at which they arrive
	cut      map[[2]id]bool
	// lossPercent also sets how many messages are repeated, and how many are long delayed.
	lossPercent, syncSteps int

	committed []backend.Entry
	leaders   map[uint64]uint64 // term to boot
	newest    *seat             // the last to be elected
}

// seat is a host in the world.
type seat struct {
	*world
	replica   replica
	id        id
	kind      string
	downUntil int

	// These are of its present run.
	boot, applied uint64
	// floors has, for each read question, how much was committed when it was asked.
	floors     []uint64
	lastAnswer uint64
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s, step %d: %s", w.name, w.now, fmt.Sprintf(format, args...))
}

func (s *seat) must(err error) {
	if err != nil {
		s.fail("%s host %d: %v", s.kind, s.id, err)
	}
}

func (s *seat) reached(situation string) { s.counts[s.kind+": "+situation]++ }

func (s *seat) restart() {
	s.boots++
	s.boot, s.applied, s.floors, s.lastAnswer = s.boots, 0, nil, 0
	s.replica.start(s.boot)
}

func (s *seat) leads() bool {
	leader, _ := s.replica.leader()
	return leader == s.id
}

// observe holds that a term has one leader.
func (s *seat) observe() {
	leader, term := s.replica.leader()
	if leader != s.id || s.leaders[term] == s.boot {
		return
	}
	if s.leaders[term] != 0 {
		s.fail("%s host %d is the second leader of term %d", s.kind, s.id, term)
	}
	if s.newest != nil && s.newest != s {
		s.reached("elected after " + s.newest.kind)
	}
	s.leaders[term], s.newest = s.boot, s
}

// apply holds that all replicas apply the same entries, in order.
func (s *seat) apply(entries []backend.Entry) {
	for _, e := range entries {
		if s.applied++; e.Index != s.applied {
			s.fail("%s host %d applies entry %d in place %d", s.kind, s.id, e.Index, s.applied)
		}
		if int(e.Index) > len(s.committed) {
			s.committed = append(s.committed, e)
			s.reached("entry committed")
		}
		if first := s.committed[e.Index-1]; first.Term != e.Term || first.Kind != e.Kind || !bytes.Equal(first.Data, e.Data) {
			s.fail("%s host %d applies %+v in place of %+v", s.kind, s.id, e, first)
		}
	}
}

func (s *seat) read() {
	s.floors = append(s.floors, uint64(len(s.committed)))
	s.replica.ask(uint64(len(s.floors)))
}

// answered holds that a read waits for all that was committed before it began.
func (s *seat) answered(question, index uint64) {
	if question == 0 || question == s.lastAnswer {
		return
	}
	if floor := s.floors[question-1]; index < floor {
		s.fail("%s host %d may read at %d, though %d was committed", s.kind, s.id, index, floor)
	}
	s.lastAnswer = question
	if leader, _ := s.replica.leader(); leader != 0 && leader != s.id {
		s.reached("read through " + s.seats[leader-1].kind)
	}
}

func (w *world) chance(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) send(m raft.Message) {
	if w.chance(w.lossPercent) {
		w.counts["network: lost"]++
		return
	}
	delay := 1 + w.random.IntN(3)
	if w.chance(w.lossPercent) {
		w.counts["network: overtaken"]++
		delay += w.random.IntN(300)
	}
	w.inFlight[w.now+delay] = append(w.inFlight[w.now+delay], m)
	if w.chance(w.lossPercent) {
		w.counts["network: repeated"]++
		w.send(m)
	}
}

// advance moves the world on by one step.
func (w *world) advance() {
	w.now++
	for _, m := range w.inFlight[w.now] {
		switch from, to := w.seats[m.From-1], w.seats[m.To-1]; {
		case w.cut[[2]id{m.From, m.To}]:
			w.counts["network: cut off"]++
		case w.now >= to.downUntil:
			if m.Type == raft.MsgAppendReply && m.Reject {
				to.reached("append refused by " + from.kind)
			} else if m.Type == raft.MsgTakeOver {
				to.reached("asked to take over by " + from.kind)
			}
			to.replica.step(&m)
		}
	}
	delete(w.inFlight, w.now)
	for _, s := range w.seats {
		if w.now >= s.downUntil {
			s.replica.tick((w.now+int(s.id))%stepsPerBeat == 0)
		}
	}
}
