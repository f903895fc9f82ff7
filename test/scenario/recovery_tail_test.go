package scenario

import (
	"context"
	"encoding/binary"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A recovery applies the uncommitted tail of its log, and then writes a snapshot, before it has stored anything.
// Until it has, the old incarnation may go on, and must not be affected.

// snapshotHook is called before each snapshot of one host's state machine. Its error fails that snapshot.
type snapshotHook struct{ call atomic.Pointer[func() error] }

func (h *snapshotHook) set(call func() error) { h.call.Store(&call) }
func (h *snapshotHook) clear()                { h.call.Store(nil) }

// failAll returns a condition that holds once a snapshot has failed.
func (h *snapshotHook) failAll() (failed func() bool) {
	var tried atomic.Bool
	h.set(func() error { tried.Store(true); return errInjected })
	return tried.Load
}

func (h *snapshotHook) wrap(plain afloat.Kind) []afloat.Kind {
	kind := plain
	if plain.New != nil {
		kind.New = func(g afloat.GroupID) afloat.StateMachine { return hooked{plain.New(g), h} }
	} else {
		kind.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			sm, stamp, err := plain.Open(g)
			return hooked{sm, h}, stamp, err
		}
	}
	if plain.Sync != nil {
		kind.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
			return plain.Sync(sm.(hooked).StateMachine, at)
		}
	}
	return []afloat.Kind{kind}
}

type hooked struct {
	afloat.StateMachine
	hook *snapshotHook
}

func (m hooked) Snapshot(at afloat.Point) func(io.Writer) error {
	if call := m.hook.call.Load(); call != nil {
		if err := (*call)(); err != nil {
			return func(io.Writer) error { return err }
		}
	}
	return m.StateMachine.Snapshot(at)
}

func TestARecoveryDoesNotCarryOutADissolveThatWasNeverCommitted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		check(t, transfer(c, 1))
		write(t, c.Host(1).Group(1), 5)
		c.Isolate(1)
		wantErr(t, c.Host(1).Group(1).Dissolve(c.Context()), afloat.ErrUnknown)
		write(t, c.Leader(1), 10) // the others have elected a leader, whose entries take the Dissolve's place

		check(t, c.Host(1).Group(1).Recover(within(t, 10*time.Second)))
		c.Heal()
		wantStopped(t, c, 2)
		wantStopped(t, c, 3)
		check(t, c.Host(1).Group(1).Change(c.Context(), afloat.Change{Add: ids(2, 3)}))
		c.WaitHealthy(1, 1, 2, 3)
		for _, id := range ids(2, 3) {
			if aside, _ := filepath.Glob(filepath.Join(c.Dir(id), "set-aside", "*")); len(aside) == 0 {
				t.Fatalf("host %d has deleted the replaced replica, and not set it aside", id)
			}
			wantCount(t, c.Host(id).Group(1), 5)
		}
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The snapshot may take minutes. A replica that hears a leader meanwhile stops, and a restart brings it back into the group.
func TestARecoveryThatWasGivenUpDoesNotReplaceAGroupThatHasComeBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var hooks [4]snapshotHook
		b := with(oldBuild, func(c *afloat.Config) { c.Kinds = hooks[c.ID].wrap(kindOf(1, tally{})[0]) })
		c := startGroup(t, 3, 3, b)
		write(t, c.Host(3).Group(1), 2)
		wantCount(t, c.Host(3).Group(1), 2)
		c.Kill(1)
		c.Kill(2)
		failed := hooks[3].failAll()
		ctx, giveUp := context.WithCancel(t.Context())
		outcome := make(chan error)
		go func() { outcome <- c.Host(3).Group(1).Recover(ctx) }()
		c.Eventually("the recovery has tried to write its snapshot", failed)
		giveUp()
		wantErr(t, <-outcome, context.Canceled)

		check(t, c.Start(1, b))
		check(t, c.Start(2, b))
		write(t, c.Host(1).Group(1), 100)
		c.Eventually("host 3 has stopped its recovery", func() bool {
			return strings.Contains(statusOf(t, c.Host(3).Group(1)).Stopped, "has changed nothing; restart the host")
		})
		hooks[3].clear()
		wantCount(t, c.Host(1).Group(1), 102)
		c.Restart(3, b)
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), 102)
		}
	})
}

func TestARecoveryThatWasCutOffLeavesNoUncommittedWriteInTheFiles(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var files filings
		var hooks [4]snapshotHook
		b := with(oldBuild, func(c *afloat.Config) {
			c.Kinds, c.RequestTimeout = hooks[c.ID].wrap(files[c.ID].kind()), 2*time.Second
		})
		c := startGroup(t, 3, 3, b)
		check(t, transfer(c, 1))
		g := c.Host(1).Group(1)
		write(t, g, 2)
		c.Isolate(1)
		_, err := g.Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrUnknown)
		failed := hooks[1].failAll()
		go g.Recover(t.Context())
		c.Eventually("the recovery has tried to write its snapshot", failed)
		c.Kill(1)
		hooks[1].clear()
		wantCount(t, c.Leader(1), 2) // the write is gone for good
		check(t, c.Start(1, b))
		if got, err := c.Host(1).Group(1).Peek(t.Context(), nil); err == nil && got.Data[7] > 2 {
			t.Fatalf("Peek gives %d, and the group has never had more than 2", got.Data[7])
		}
		c.Heal()
		waitForCount(t, c, 1, 2)
	})
}

// A leader may take its files' stamp for proof that an entry is committed, but not one that a recovery has left.
func TestReplicasAgreeAfterARecoveryThatWasCutOff(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var disks [4]ownDisk
		var hooks [4]snapshotHook
		b := with(oldBuild, func(c *afloat.Config) {
			c.Kinds, c.RequestTimeout = hooks[c.ID].wrap(disks[c.ID].kind()), 2*time.Second
		})
		c := startGroup(t, 3, 3, b)
		group := func(id afloat.HostID) *afloat.Group { return c.Host(id).Group(1) }
		check(t, transfer(c, 1))
		c.Stop(3)
		write(t, group(1), 2)
		for _, id := range ids(1, 2) { // so that host 3 needs a snapshot
			wantCount(t, group(id), 2)
			check(t, group(id).Snapshot(t.Context()))
		}

		// Host 1 is cut off with a third write, and is killed during its recovery, with that write in its files.
		c.Isolate(1)
		_, err := group(1).Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrUnknown)
		var snapshots atomic.Int32
		hooks[1].set(func() error {
			if snapshots.Add(1) > 1 { // the first is of what is committed
				return errInjected
			}
			return nil
		})
		go group(1).Recover(t.Context())
		c.Eventually("the recovery writes its snapshot", func() bool { return snapshots.Load() > 1 })
		c.Kill(1)
		disks[1].save(3, disks[1].latest)

		// Host 2 is elected, puts another entry in that place, and is killed before host 3 has its snapshot.
		hooks[2].failAll()
		check(t, c.Start(3, b))
		c.Eventually("host 2 leads", func() bool { return group(3).Leader() == 2 })
		c.Eventually("it has synced an entry of its term", func() bool {
			st := statusOf(t, group(2))
			return st.LastTerm == st.Term && st.Members[1].Match == st.Last
		})
		c.Kill(2)

		// Host 1 is elected, and is then cut off. It has committed the third write by then if host 3 has caught up.
		c.Heal()
		hooks[1].set(func() error { c.Isolate(1); return nil })
		check(t, c.Start(1, b))
		c.Eventually("host 1 leads", func() bool { return group(1).Leader() == 1 })
		time.Sleep(time.Second) // time for a snapshot of that write, which it must not take sooner
		c.Isolate(1)
		hooks[1].clear()

		hooks[2].clear()
		check(t, c.Start(2, b))
		c.Eventually("hosts 2 and 3 serve", func() bool { _, err := group(2).Read(t.Context(), nil); return err == nil })
		write(t, group(2), 10)
		c.Heal()
		want := countAt(t, group(2))
		if want != 12 && want != 13 {
			t.Fatalf("the count is %d after 12 acknowledged writes, and one that may have been applied", want)
		}
		waitForCount(t, c, 1, want)
	})
}

// waitForCount waits until a host answers a read, which it does not while its files are set aside. The first answer must be right.
func waitForCount(t *testing.T, c *afloattest.Cluster, id afloat.HostID, want uint64) {
	t.Helper()
	c.Eventually("it answers a read", func() bool {
		got, err := c.Host(id).Group(1).Read(t.Context(), nil)
		if err == nil && binary.BigEndian.Uint64(got) != want {
			t.Fatalf("the count is %d, want %d", binary.BigEndian.Uint64(got), want)
		}
		return err == nil
	})
}
