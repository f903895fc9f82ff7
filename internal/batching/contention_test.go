package batching

import (
	"math/rand/v2"
	"testing"
	"time"
)

// machine is a model of a shard on a machine whose processor may be contended. Nothing on it stalls.
type machine struct {
	starvation float64
	commit     time.Duration // from a write's release
	busy       float64       // the share of the time that rounds take
	// clients each write again as soon as they have their answer. With none, writes come at random, every 4 ms on average.
	clients int

	batcher  *Batcher
	random   *rand.Rand
	waiting  int
	inFlight []time.Duration // when each write was released
}

func newMachine(change func(*machine)) *machine {
	m := &machine{starvation: 5, commit: 7 * ms, busy: 0.2, random: rand.New(rand.NewPCG(1, 2))}
	change(m)
	m.waiting = m.clients
	m.batcher = (&Host{Starvation: func() float64 { return m.starvation }}).NewBatcher()
	return m
}

// run returns the share of the time in which the shard batched, and how many writes it committed.
func (m *machine) run(length time.Duration) (batched float64, committed int) {
	const step = 100 * time.Microsecond
	b, steps := m.batcher, 0
	for range length / step {
		b.Advance(b.now + step)
		for ; len(m.inFlight) > 0 && b.now >= m.inFlight[0]+m.commit; m.inFlight = m.inFlight[1:] {
			b.Committed(m.commit)
			committed++
		}
		if m.clients > 0 {
			m.waiting = m.clients - len(m.inFlight)
		} else if m.random.IntN(int(4*ms/step)) == 0 {
			m.waiting++
		}
		for released := releases(b, Waiting{Writes: m.waiting}); released && m.waiting > 0; m.waiting-- {
			m.inFlight = append(m.inFlight, b.now)
		}
		if b.Worked(time.Duration(m.busy * float64(step))); b.Period() > 0 {
			steps++
		}
	}
	return float64(steps) / float64(length/step), committed
}

func TestAHostBatchesSteadilyForAsLongAsItsProcessorIsContended(t *testing.T) {
	m := newMachine(func(*machine) {})
	m.run(4 * time.Second)
	m.starvation, m.busy = 2.2, 0.12 // as batching leaves them
	if batched, _ := m.run(20 * time.Second); batched != 1 || m.batcher.Period() < 9*ms || !m.batcher.host.Contended() {
		t.Fatalf("it batched for %.2f of the time, and its period is %v", batched, m.batcher.Period())
	}
	m.starvation = 1.2
	if m.run(5 * time.Second); m.batcher.Period() != 0 || m.batcher.host.Contended() {
		t.Errorf("on an idle processor the period is still %v", m.batcher.Period())
	}
}

func TestSteadyBatchingBeginsOnlyWhereItPays(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"idle cores, and a distant quorum": func(m *machine) { m.starvation, m.commit = 1.1, 70*ms },
		"mild contention":                  func(m *machine) { m.starvation = 2.2 },
		"quick commits":                    func(m *machine) { m.commit = 2 * ms },
		"little work":                      func(m *machine) { m.busy = 0.01 },
		"a fake clock":                     func(m *machine) { m.busy = 0 },
		"a lone writer":                    func(m *machine) { m.clients = 1 },
	} {
		if batched, _ := newMachine(change).run(20 * time.Second); batched != 0 {
			t.Errorf("%s: it batched for %.2f of the time", name, batched)
		}
	}
}

func TestOneContendedSecondBeginsNoBatching(t *testing.T) {
	m := newMachine(func(*machine) {})
	for i := range 20 {
		m.starvation = []float64{5, 1}[i%2]
		if batched, _ := m.run(judgingTime); batched != 0 {
			t.Fatalf("it batched in second %d", i)
		}
	}
}

func TestSteadyBatchingEndsOnceClientsWaitForTheirAnswers(t *testing.T) {
	m := newMachine(func(*machine) {})
	if m.run(4 * time.Second); m.batcher.Period() == 0 {
		t.Fatal("it does not batch")
	}
	m.clients = 8
	m.run(5 * time.Second)
	if batched, committed := m.run(14 * time.Second); batched != 0 || committed < 8*1999 {
		t.Errorf("it batched for %.2f of the time, and committed %d writes", batched, committed)
	}
}

func TestTheSteadyPeriodFollowsTheTimeOfACommit(t *testing.T) {
	for commit, want := range map[time.Duration]time.Duration{4 * ms: 6 * ms, 70 * ms: maxSteadyPeriod} {
		m := newMachine(func(m *machine) { m.commit = commit })
		m.batcher.usual = commit
		if m.run(4 * time.Second); (m.batcher.Period() - want).Abs() > want/10 {
			t.Errorf("with commits of %v the period is %v", commit, m.batcher.Period())
		}
	}
}

func TestSteadyBatchingDelaysOnlyThePeriodsFirstSync(t *testing.T) {
	m := newMachine(func(*machine) {})
	m.run(4 * time.Second)
	b, period := m.batcher, m.batcher.Period()
	b.Advance(b.now + period)
	if !releases(b, Waiting{Writes: 1}) || b.SyncDelay(1) != period/4 {
		t.Fatalf("with a period of %v, the first sync waits for %v", period, b.SyncDelay(1))
	}
	if b.Advance(b.now + period/3); b.SyncDelay(1) != 0 {
		t.Errorf("a peer's batch that has missed that sync waits for %v", b.SyncDelay(1))
	}
}
