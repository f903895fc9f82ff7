package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// These two tests take whole fleets through random rollouts, partial rollbacks, restarts on either build, new disks,
// joins, cuts and killed controllers, under load. A command may fail or refuse. Only what clients see is judged.

const (
	trustSeeds, trustSteps = 20, 10
	// taint is what the faulty build adds with every command. No right count comes near it.
	taint = 1 << 32
)

func TestNoClientSeesAnAnswerOfABuildThatIsWrongOnEveryCommand(t *testing.T) {
	sweepTrust(t, func(w *walk) {
		w.faulty = true
		w.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(func(c *counter, cmd *afloat.Command) {
			c.n += taint
			cmd.Result = binary.BigEndian.AppendUint64(nil, c.n)
		})}
	})
}

func TestAnyHostOfASoundFleetCanBeStoppedWheneverStatusIsHealthy(t *testing.T) {
	sweepTrust(t, func(*walk) {})
}

func sweepTrust(t *testing.T, prepare func(*walk)) {
	if testenv.RealClock {
		t.Skip("it judges how long an election takes, so it needs the fake clock")
	}
	t.Parallel()
	for seed := range testenv.Sample(uint64(trustSeeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			testenv.RunOnFakeClock(t, func(t *testing.T) {
				replicas := 3 + 2*int(seed%4/3)
				w := &walk{testFleet: newFleet(t, replicas, 2, replicas), Rand: rand.New(rand.NewPCG(seed, 89))}
				var cancel func()
				w.ctx, cancel = testenv.WithLimit(context.Background(), t, 5*time.Minute)
				t.Cleanup(cancel)
				w.wires = new(wires)
				prepare(w)
				w.run()
			})
		})
	}
}

// walk is one random history of a fleet.
type walk struct {
	*testFleet
	*rand.Rand
	faulty bool // v2 is wrong on every command
}

func (w *walk) run() {
	w.up("v1")
	w.Client = w.newClient(ClientOptions{Patience: 4 * time.Second})
	verify, stopReading := w.write(), w.readEverywhere()
	defer stopReading()
	w.must(sleep(w.ctx, 100*time.Millisecond))
	steps := []func(){w.forward, w.forward, w.forward, w.back, w.back, w.restartByHand, w.restartByHand, w.newDisk, w.newDisk, w.grow, w.forwardPastACut}
	for i := 0; i < trustSteps && !w.t.Failed(); i++ {
		steps[w.IntN(len(steps))]()
		if w.settle(); !w.faulty {
			w.stopOneIfHealthy()
		}
	}
	if !w.t.Failed() {
		w.finish()
	}
	verify()
}

// finish checks that nothing has left the fleet stuck: a sound build reaches every host, and a faulty one leaves them.
func (w *walk) finish() {
	c, goal := w.newClient(ClientOptions{}), "v2"
	err := c.Forward(w.ctx, Rollout{To: Goal{"v2", "flat"}})
	if w.t.Log("a last forward:", err); w.faulty {
		if err == nil {
			w.t.Fatal("the faulty build was rolled out")
		}
		for _, id := range w.hosts() { // It may be where such a host began, or there may be no rollout to take back.
			if dir := must(c.Directory(w.ctx)); w.programOf(id) == "v2" && (dir.Rollout == nil || dir.Rollout.start(id).name() == "v2") {
				w.reboot(id, "v1")
			}
		}
		if goal, err = "v1", nil; slices.ContainsFunc(w.hosts(), func(id afloat.HostID) bool { return w.programOf(id) == "v2" }) {
			err = c.Back(w.ctx, Rollout{})
		}
	}
	w.must(err)
	w.awaitStatus("every host serves on "+goal, func(st Status) bool {
		return st.Healthy && !slices.ContainsFunc(st.Hosts, func(h HostStatus) bool { return h.Release != goal || h.Replicas.OnProbation > 0 })
	})
	w.expectEqualReplicas()
}

// readEverywhere keeps reading every group on every host, without a leader's confirmation too.
func (w *walk) readEverywhere() (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for sleep(ctx, 100*time.Millisecond) == nil {
			for _, id := range w.hosts() {
				a, group := w.agent(id), afloat.GroupID(1+rand.N(w.file.Groups))
				if a == nil {
					continue
				}
				brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
				if res, err := a.Host().Group(group).Peek(brief, nil); err == nil && binary.BigEndian.Uint64(res.Data) >= taint {
					w.t.Errorf("host %d shows a count of %d in group %d", id, binary.BigEndian.Uint64(res.Data), group)
					cancel()
					return
				}
				cancel()
			}
		}
	})
	return func() { cancel(); reader.Wait() }
}

func (w *walk) hosts() []afloat.HostID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return sortedKeys(w.startedAs)
}

func (w *walk) programOf(id afloat.HostID) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.startedAs[id]
}

func (w *walk) anyHost() afloat.HostID {
	hosts := w.hosts()
	return hosts[w.IntN(len(hosts))]
}

// anyProgram chooses a program for a host. It puts the faulty one by hand on no more than one voter of a group.
func (w *walk) anyProgram(id afloat.HostID) string {
	program := []string{"v1", "v2"}[w.IntN(2)]
	if w.faulty && slices.ContainsFunc(except(w.hosts(), id), func(other afloat.HostID) bool {
		return w.programOf(other) == "v2" && slices.ContainsFunc(w.known.Load().HeldBy(id), func(p Placement) bool { return p.Has(other) })
	}) {
		return "v1"
	}
	return program
}

// settle waits for the restarts that a killed controller has ordered, and lets a little time pass.
func (w *walk) settle() {
	w.must(sleep(w.ctx, time.Duration(10+w.IntN(1500))*time.Millisecond))
	w.must(retry(w.ctx, forever, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if len(w.restarting) > 0 {
			return errors.New("a host is restarting")
		}
		return nil
	}))
}

// control runs a controller on all hosts or on one, and may kill it at any of its steps.
func (w *walk) control(name string, roll func(context.Context, Rollout) error, r Rollout) {
	if w.IntN(2) == 0 {
		r.Hosts = []afloat.HostID{w.anyHost()}
	}
	ctx, kill := context.WithCancel(w.ctx)
	defer kill()
	events := 1 + w.IntN(24)
	r.StartTimeout, r.OnEvent = 5*time.Second, func(Event) {
		if events--; events == 0 {
			kill()
		}
	}
	w.t.Logf("%s %v, killed at step %d", name, r.Hosts, events)
	w.t.Log("  ", roll(ctx, r))
}

func (w *walk) forward() {
	w.control("forward", w.Forward, Rollout{To: Goal{"v2", "flat"}, Soak: time.Duration(w.IntN(2)) * time.Second})
}

func (w *walk) back() { w.control("back", w.Back, Rollout{}) }

func (w *walk) forwardPastACut() {
	id := w.anyHost()
	w.t.Log("cut off host", id)
	w.wires.cut(w.agent(id).Self())
	w.must(sleep(w.ctx, 3*time.Second))
	w.forward()
	w.wires.cut(Host{})
}

func (w *walk) restartByHand() {
	id := w.anyHost()
	program := w.anyProgram(id)
	w.t.Log("restart host", id, "on", program)
	w.reboot(id, program)
}

// newDisk waits until every group can do without the old disk, and for the new one to be filled.
func (w *walk) newDisk() {
	id := w.anyHost()
	program := w.anyProgram(id)
	if retry(w.ctx, 5*time.Second, func() error { return w.SafeToStop(w.ctx, id) }) != nil {
		return
	}
	w.t.Log("a new disk for host", id, "on", program)
	w.stop(id)
	w.wipe(id)
	w.must(w.start(id, program))
	w.acceptStore(id)
}

// acceptStore accepts a host's store. A replica that the faulty build has spoilt meanwhile keeps that from finishing.
func (w *walk) acceptStore(id afloat.HostID) {
	err := retry(w.ctx, forever, func() error { return w.Accept(w.ctx, []afloat.HostID{id}, nil) })
	if !w.faulty || w.programOf(id) != "v2" {
		w.must(err)
	}
}

// grow adds a host on either build, and rebalances onto it.
func (w *walk) grow() {
	id := afloat.HostID(len(w.hosts()) + 1)
	if int(id) <= w.file.Replicas+2 {
		program := []string{"v1", "v2"}[w.IntN(2)]
		w.t.Log("host", id, "joins on", program)
		w.join(id, string(rune('a'+int(id-1)%w.file.Replicas)), program)
		w.awaitStatus("the host has enrolled", func(st Status) bool { return slices.Contains(st.Directory.hostIDs(), id) })
		w.acceptStore(id)
	}
	w.t.Log("rebalance:", w.Rebalance(w.ctx, Rebalance{Policy: Policy{CellSize: w.file.Replicas + 2}}))
}

// stopOneIfHealthy stops a host, preferably one that leads, and expects every group to take a write after an election.
func (w *walk) stopOneIfHealthy() {
	st, err := w.Status(w.ctx)
	if err != nil || !st.Healthy {
		w.t.Log("not healthy:", st.Problems, err)
		return
	}
	id := w.anyHost()
	if w.IntN(2) == 0 || slices.ContainsFunc(st.Hosts, func(h HostStatus) bool { return h.Replicas.OnProbation > 0 }) {
		id = slices.MaxFunc(st.Hosts, func(a, b HostStatus) int { return a.Replicas.Leading - b.Replicas.Leading }).ID
	}
	w.t.Log("stop host", id)
	w.stop(id)
	for group := range afloat.GroupID(w.file.Groups) {
		var began uint64
		err := retry(w.ctx, 3*time.Second, func() error {
			for _, other := range except(w.hosts(), id) {
				ctx, cancel := context.WithTimeout(w.ctx, 100*time.Millisecond)
				data, err := w.agent(other).Host().Group(group+1).Read(ctx, nil)
				if cancel(); err == nil && began == 0 {
					began = binary.BigEndian.Uint64(data)
				} else if err == nil && binary.BigEndian.Uint64(data) > began {
					return nil
				}
			}
			return errors.New("it takes no write")
		})
		if err != nil {
			w.t.Fatalf("status was healthy, but without host %d, group %d does not serve: %v", id, group+1, err)
		}
	}
	w.must(w.start(id, w.programOf(id)))
	w.settle()
}
