package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

func (r *run) host(id afloat.HostID) fleet.Host    { return r.cluster.Hosts()[id-1] }
func (r *run) panel(id afloat.HostID) faulty.Panel { return faulty.PanelOf(r.faultsDir(), id) }
func (r *run) plain(id afloat.HostID) *plainClient { return &plainClient{addr: r.host(id).Client} }

// order sets a host's faults, and waits until the host has read them or is down.
func (r *run) order(id afloat.HostID, o faulty.Orders) {
	o.SlowDial = time.Duration(r.connectTime.Load())
	r.must(r.panel(id).Give(o))
	if !r.within(patience, func() bool { return r.panel(id).Obeyed() || !r.cluster.Running(id) }) {
		r.broke(Unchecked, "host %d does not read its faults", id)
	}
}

func (r *run) signal(ids []afloat.HostID, sig syscall.Signal) {
	for _, id := range ids {
		_ = r.cluster.Signal(id, sig) // it may be down
	}
}

// kill freezes all the given hosts at one moment, and then kills them.
func (r *run) kill(ids ...afloat.HostID) {
	r.signal(ids, syscall.SIGSTOP)
	each(ids, func(id afloat.HostID) { r.must(r.cluster.Kill(r.ctx, id)) })
}

func each(ids []afloat.HostID, do func(afloat.HostID)) {
	var all sync.WaitGroup
	for _, id := range ids {
		all.Go(func() { do(id) })
	}
	all.Wait()
}

// reboot does to a killed host what a loss of power would have.
func (r *run) reboot(id afloat.HostID, random *rand.Rand) {
	if r.ctx.Err() != nil {
		return
	}
	loss, err := r.panel(id).CutPower(r.host(id).Data, random)
	r.must(err)
	r.forgetMark(id)
	r.tell("  host %d lost power: %+v", id, loss)
	r.reach("disk: unsynced writes lost", loss.Writes)
	r.reach("disk: unsynced writes torn", loss.TornWrites)
	r.reach("disk: unsynced names lost", loss.Names)
}

// forgetMark deletes the watermarks of all the stores that a host has had.
func (r *run) forgetMark(id afloat.HostID) { r.must(os.RemoveAll(r.runtimeDir(id))) }

func (r *run) runtimeDir(id afloat.HostID) string {
	return filepath.Join(r.runtime, fmt.Sprint("host-", id))
}

// tool runs the new release's offline tool on a stopped store.
func (r *run) tool(id afloat.HostID, args ...string) ([]byte, error) {
	program := r.Releases[slices.IndexFunc(r.Releases, func(p supervise.Release) bool { return p.Name == local.New })].Path
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, slices.Concat([]string{"store"}, args, []string{"--data", r.host(id).Data, "--runtime-dir", r.runtimeDir(id)})...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C must not look like a failure of the tool
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(exit.Stderr))
	}
	return out, err
}

// verify demands that a stopped store's authority is whole, and that its mirror does not contradict it.
func (r *run) verify(id afloat.HostID) {
	if _, err := os.Stat(r.host(id).Data); id == r.leaving && errors.Is(err, fs.ErrNotExist) {
		return // it was wiped, and retired before it could make a new store
	}
	r.checked(OneBackend, 1)
	if _, err := r.tool(id, "verify"); err != nil {
		r.broke(OneBackend, "host %d's store does not verify: %v", id, err)
	}
}

func (r *run) inspect(id afloat.HostID) (store struct {
	Authority string `json:"authority"`
	Floor     int    `json:"protocol_floor"`
},
) {
	out, err := r.tool(id, "inspect", "--json")
	if err = errors.Join(err, json.Unmarshal(out, &store)); err != nil {
		r.broke(OneBackend, "host %d's store cannot be read: %v", id, err)
	}
	return store
}

// rollBack switches a stopped store to the old backend.
func (r *run) rollBack(id afloat.HostID) {
	r.must(r.panel(id).Flush())
	r.checked(Reversible, 1)
	r.reach("operator: offline rollback", 1)
	if _, err := r.tool(id, "rollback", "--allow-stale"); err != nil {
		r.broke(Reversible, "host %d's store cannot be rolled back: %v", id, err)
	}
}

// tryStart starts a host, on its last release if none is named. One that was retired meanwhile stays down.
func (r *run) tryStart(id afloat.HostID, release string) error {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	err := r.cluster.Start(ctx, id, release)
	switch {
	case err != nil && id == r.leaving && strings.Contains(err.Error(), fleet.ErrRetired.Error()):
		return nil
	case err != nil && release == "" && strings.Contains(err.Error(), "afloat store rollback"):
		// An old disk may be from the time when its host ran the new release.
		r.tell("  host %d refuses a switched store, which is rolled back as it says", id)
		r.rollBack(id)
		return r.cluster.Start(ctx, id, release)
	}
	return err
}

// start starts hosts that have no reason to refuse.
func (r *run) start(ids ...afloat.HostID) {
	each(ids, func(id afloat.HostID) {
		r.checked(OneBackend, 1)
		if err := r.tryStart(id, ""); err != nil {
			r.broke(OneBackend, "%v", err)
		}
	})
}

// staying returns the members, except for a host that is being replaced.
func (r *run) staying() []afloat.HostID { return without(r.members, r.leaving) }

func without(ids []afloat.HostID, gone ...afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(ids), func(id afloat.HostID) bool { return slices.Contains(gone, id) })
}

// heal waits until every replica is proven and every group has all its voters. New disks must
// catch up by themselves, so they are accepted only after that, unless status asks for it.
func (r *run) heal() {
	r.checked(Heals, 1)
	r.insist(Heals, "a healthy fleet", func(ctx context.Context) error {
		for _, id := range r.staying() {
			if !r.cluster.Running(id) {
				r.broke(Heals, "host %d has stopped by itself; see its log", id)
			}
		}
		status, err := r.cluster.Fleet().Status(ctx)
		if err != nil {
			return err
		}
		if err = r.ailment(ctx, &status); err != nil && len(status.AwaitsAcceptance) == 0 {
			return err
		}
		return errors.Join(err, r.acceptDisks(ctx, &status))
	})
	r.clients.flow()
}

func (r *run) ailment(ctx context.Context, status *fleet.Status) error {
	if status.DirectoryLeader == 0 || status.Groups.Leaderless > 0 || status.Groups.Degraded > 0 {
		return fmt.Errorf("status says %q", status.Problems)
	}
	for _, id := range r.staying() {
		report, err := r.cluster.Fleet().Report(ctx, id)
		if err != nil {
			return err
		}
		placed := len(status.Directory.HeldBy(id))
		if len(report.Adrift) > 0 || report.Replicas.Total < placed {
			return fmt.Errorf("host %d has %d of its %d replicas, and these are adrift: %+v", id, report.Replicas.Total, placed, report.Adrift)
		}
	}
	return nil
}

var (
	crashed = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)
	damaged = regexp.MustCompile(`.*(the replica has stopped|the mirror differs|damaged).*`)
	stale   = regexp.MustCompile(`.*to=stale.*`)
	// notable maps each situation that the report counts to the words in a host's log that show it.
	notable = map[string]string{
		"hosts: replicas made stale": "to=stale", "hosts: replicas made unproven": "to=unproven",
		"hosts: stopped by a failed disk": "the store failed", "hosts: mirrors failed": "the mirror has failed",
		"hosts: mirrors verified": "the mirror is verified", "hosts: starts of the old release": `came up" release=` + local.Old,
		"hosts: starts of the new release": `came up" release=` + local.New,
	}
)

// readLogs checks what the hosts have logged since the last call. Only the host whose bits were flipped may report
// damage, and replicas may become stale only if a disk was wiped or restored (rewound).
func (r *run) readLogs(flipped afloat.HostID, rewound bool) {
	for _, h := range r.cluster.Hosts() {
		log, err := os.ReadFile(r.cluster.LogFile(h.ID))
		r.must(err)
		log = log[min(r.read[h.ID], len(log)) : bytes.LastIndexByte(log, '\n')+1]
		r.read[h.ID] += len(log)
		if line := crashed.Find(log); line != nil {
			r.fail(Heals, "host %d crashed: %s", h.ID, line)
		}
		if line := damaged.Find(log); line != nil && h.ID != flipped {
			r.fail(OneBackend, "host %d found damage that nobody did: %s", h.ID, line)
		}
		if line := stale.Find(log); line != nil && !rewound {
			r.fail(Durable, "host %d lacks what it had acknowledged: %s", h.ID, line)
		}
		for situation, words := range notable {
			r.reach(situation, bytes.Count(log, []byte(words)))
		}
	}
}

// inspectAll ends a run: every store must verify, and the old release must refuse it.
func (r *run) inspectAll() {
	if r.ctx.Err() != nil {
		return
	}
	r.kill(r.members...)
	r.readLogs(0, false)
	each(r.members, func(id afloat.HostID) {
		r.verify(id)
		r.checked(Gated, 1)
		if r.tryStart(id, local.Old) == nil {
			r.broke(Gated, "the old release runs on host %d after the commit", id)
		}
	})
}
