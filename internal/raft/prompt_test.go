package raft

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

const ms = time.Millisecond

// timedWorld is a group of five that host 1 leads, and whose followers' answers take time.
type timedWorld struct {
	*world
	leader *member
	// heir and quick are the followers that should be prompt, and late are the others.
	heir, quick id
	late        []id
	delay       func(from id) time.Duration
	onTheirWay  []timedMessage
}

type timedMessage struct {
	Message
	due time.Duration
}

func newTimedWorld(t *testing.T) *timedWorld {
	w := &timedWorld{world: newWorld(t, 5)}
	w.elect(1)
	w.leader = w.at(1)
	w.heir = w.leader.firstHeir().host
	others := slices.DeleteFunc([]id{2, 3, 4, 5}, func(host id) bool { return host == w.heir })
	w.quick, w.late = others[2], others[:2]
	w.hold = func(m *Message) bool { return m.To == 1 }
	w.delay = w.usualDelay
	for range DefaultLimits().CalmBatches + 1 {
		w.write()
		w.read(1)
	}
	w.until(func() bool { return w.holders() == 5 && len(w.onTheirWay) == 0 })
	return w
}

func (w *timedWorld) usualDelay(from id) time.Duration {
	if from == w.quick {
		return ms
	}
	return ms + ms/5
}

func (w *timedWorld) slowDown(host id, to time.Duration) {
	w.delay = func(from id) time.Duration {
		if from == host {
			return to
		}
		return w.usualDelay(from)
	}
}

// stepAll is settle without its check of the whole log, which thousands of writes could not afford.
func (w *timedWorld) stepAll() {
	for busy := true; busy; {
		busy = false
		for host := range id(len(w.members)) {
			busy = w.step(w.at(host+1)) || busy
		}
	}
}

// until moves the leader's clock until a condition holds, and returns how long that took.
func (w *timedWorld) until(done func() bool) time.Duration {
	w.t.Helper()
	h := w.leader.host
	for start := h.Now; ; h.Now += ms / 10 {
		w.onTheirWay = slices.DeleteFunc(w.onTheirWay, func(m timedMessage) bool {
			if m.due <= h.Now {
				w.leader.Step(&m.Message)
			}
			return m.due <= h.Now
		})
		w.stepAll()
		h.SendLate()
		w.stepAll()
		for _, m := range w.held {
			w.onTheirWay = append(w.onTheirWay, timedMessage{m, h.Now + w.delay(m.From)})
		}
		if w.held = nil; done() {
			return h.Now - start
		}
		w.expect(h.Now-start < time.Second, "the wait ends")
	}
}

func (w *timedWorld) write() time.Duration {
	index := w.leader.Propose(backend.EntryCommand, backend.FirstLevel, nil).Index
	return w.until(func() bool { return w.leader.commit >= index })
}

func (w *timedWorld) read(host id) time.Duration {
	question := w.at(host).AskRead()
	return w.until(func() bool {
		answered, index := w.at(host).ReadAnswer()
		return answered >= question && w.at(host).commit >= index
	})
}

// holders counts the replicas that have the leader's whole log.
func (w *timedWorld) holders() (count int) {
	for _, m := range w.members {
		if m.Last() == w.leader.Last() {
			count++
		}
	}
	return count
}

func TestOnlyTheQuickestQuorumGetsAnEntryAtOnce(t *testing.T) {
	w := newTimedWorld(t)
	w.expect(w.write() == w.usualDelay(w.heir), "the write waits for no late follower")
	w.expect(w.holders() == 3 && w.at(w.quick).Last() == w.leader.Last(), "the two slower followers are late")
	w.expect(w.until(func() bool { return w.holders() == 5 }) <= w.leader.host.Span(LateTime), "they get the entry within LateTime")
}

func TestNobodyIsLateWhileWritesComeFasterThanTheDiskSyncs(t *testing.T) {
	w := newTimedWorld(t)
	holdersWithSyncsOf := func(sync time.Duration) int {
		for range 20 { // 1.2 ms apart
			w.leader.route(w.leader.peer(1)).timers[acknowledgement].usual = sync
			w.write()
		}
		return w.holders()
	}
	w.expect(holdersWithSyncsOf(5*ms) == 5, "every follower gets the entry at once")
	w.expect(holdersWithSyncsOf(ms) == 3, "two followers are late again")
}

func TestTheFirstInRankIsNeverLate(t *testing.T) {
	w := newTimedWorld(t)
	w.slowDown(w.heir, 30*ms)
	for range 3 * DefaultLimits().CalmBatches {
		w.write()
		w.expect(w.at(w.heir).Last() == w.leader.Last(), "the heir has every entry")
	}
	w.expect(w.at(w.heir).rank(w.heir) == 0, "the heir would campaign first")
	w.only(2, 3, 4, 5)
	w.campaign(w.heir)
	w.expect(w.at(w.heir).Leads() && w.at(w.heir).Established(), "its first campaign succeeds")
}

func TestAStalledPromptFollowerDelaysOneRequestByTwiceTheUsualTime(t *testing.T) {
	for _, request := range []func(*timedWorld) time.Duration{(*timedWorld).write, func(w *timedWorld) time.Duration { return w.read(1) }} {
		w := newTimedWorld(t)
		usual := w.usualDelay(w.heir)
		w.slowDown(w.quick, time.Hour)
		w.expect(request(w) <= 3*usual, "the late followers are woken")
		w.expect(request(w) == usual, "the next request does without the stalled follower")
	}
}

func TestNobodyIsLateWhileTheGroupIsBeingWorkedOn(t *testing.T) {
	for name, disturb := range map[string]func(*timedWorld){
		"a follower is suspected": func(w *timedWorld) { w.leader.PeerDown(w.quick) },
		"the leader drains":       func(w *timedWorld) { w.leader.host.Fitness = Draining },
		"leadership is moved":     func(w *timedWorld) { w.leader.HandOver(w.late[0]) },
		"the log is compacted":    func(w *timedWorld) { w.leader.Compact(w.leader.HeaderAt(w.leader.commit), w.leader.commit, false) },
		"a follower copies its store": func(w *timedWorld) {
			w.at(w.quick).host.Fitness = Copying
			w.write()
		},
	} {
		w := newTimedWorld(t)
		w.write()
		w.expect(w.holders() == 3, "two followers are late at first")
		disturb(w)
		w.settle()
		w.expect(w.holders() == 5, "all are sent their entries at once when "+name)
	}
}

func TestNobodyIsLateForAWhileAfterAVoterHasDrained(t *testing.T) {
	for _, host := range []id{1, 2} {
		w := newTimedWorld(t)
		for _, fitness := range []Fitness{Draining, Fit} {
			w.at(host).host.Fitness = fitness
			w.write()
			w.until(func() bool { return w.holders() == 5 && len(w.onTheirWay) == 0 })
		}
		w.write()
		w.expect(w.holders() == 5, "all are prompt although all are fit again")
		w.until(func() bool { return len(w.onTheirWay) == 0 })
		w.leader.host.late.rolloutUntil -= w.leader.host.Span(RolloutTime)
		w.write()
		w.expect(w.holders() == 3, "some are late again after RolloutTime")
	}
}

func TestAReadOnALateFollowerTakesNoLonger(t *testing.T) {
	w := newTimedWorld(t)
	upToDate := w.read(w.late[0])
	w.write()
	w.expect(w.holders() == 3 && w.read(w.late[0]) == upToDate, "the entries come before the read's answer")
}

// Where followers stall independently, a write that counts on two of them is slow far more often than one that takes any two of four.
func TestFrequentStallsKeepEveryFollowerPrompt(t *testing.T) {
	for _, oneIn := range []int{30, 100, 300} {
		w, random := newTimedWorld(t), rand.New(rand.NewPCG(1, 2))
		w.delay = func(from id) time.Duration {
			if random.IntN(oneIn) == 0 {
				return 10 * ms
			}
			return w.usualDelay(from)
		}
		var took []time.Duration
		for range 3000 {
			took = append(took, w.write())
			w.until(func() bool { return len(w.onTheirWay) == 0 })
		}
		if slices.Sort(took); took[len(took)*99/100] > w.usualDelay(w.heir) {
			t.Errorf("with one stall in %d answers, p99 is %v", oneIn, took[len(took)*99/100])
		}
	}
}
