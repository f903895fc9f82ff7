package hashicorp_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

// The scenarios in this file have FSMs that rely on their snapshot stores, as those with state on disk do.

// savingJournal writes its lines to a file at each snapshot and restore, and starts from that file.
type savingJournal struct {
	*journal
	path string
}

func (c *cluster) saveJournals(s *server, parts *either.Server) {
	j := savingJournal{s.fsm, filepath.Join(parts.Dir, "journal")}
	if saved, err := os.ReadFile(j.path); err == nil {
		c.must(json.Unmarshal(saved, &j.lines))
	}
	parts.FSM, parts.Config.NoSnapshotRestoreOnStart = j, true
}

func (j savingJournal) save() error {
	saved, _ := json.Marshal(j.read())
	return os.WriteFile(j.path, saved, 0o600)
}

func (j savingJournal) Snapshot() (raft.FSMSnapshot, error) { return pages(j.read()), j.save() }

func (j savingJournal) Restore(from io.ReadCloser) error {
	if err := j.journal.Restore(from); err != nil {
		return err
	}
	return j.save()
}

// incrementalJournal adds only its new lines to the store's newest snapshot, and declines if it has none.
type incrementalJournal struct {
	*journal
	store raft.SnapshotStore
	saved atomic.Int64
}

func incrementJournals(s *server, parts *either.Server) {
	j := &incrementalJournal{journal: s.fsm}
	parts.FSM = j
	parts.Snapshots = func(stock raft.SnapshotStore) raft.SnapshotStore { j.store = stock; return stock }
}

func (j *incrementalJournal) Snapshot() (raft.FSMSnapshot, error) {
	added := j.read()[j.saved.Load():]
	if len(added) == 0 {
		return nil, errors.New("nothing has changed")
	}
	var base journal
	if list, _ := j.store.List(); len(list) > 0 {
		_, state, err := j.store.Open(list[0].ID)
		if err != nil {
			return nil, err
		}
		defer state.Close()
		if err := base.Restore(state); err != nil {
			return nil, err
		}
	}
	j.saved.Add(int64(len(added)))
	return pages(append(base.lines, added...)), nil
}

func (j *incrementalJournal) Restore(from io.ReadCloser) error {
	err := j.journal.Restore(from)
	j.saved.Store(int64(len(j.read())))
	return err
}

// hookedStore calls a function before each Open, and returns what that returns unless it is nothing.
type hookedStore struct {
	raft.SnapshotStore
	open func() (*raft.SnapshotMeta, io.ReadCloser, error)
}

func (s hookedStore) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	if meta, state, err := s.open(); meta != nil || err != nil {
		return meta, state, err
	}
	return s.SnapshotStore.Open(id)
}

func (c *cluster) restart(s *server) *server {
	c.kill(s)
	return c.start(s.ID)
}

func TestAServerThatRejoinsWithANewerSnapshotThanItsLeadersAppliesEachCommandOnce(t *testing.T) {
	t.Parallel()
	for _, fsm := range []string{"saving", "incremental"} {
		t.Run(fsm, func(t *testing.T) {
			c := onAfloat(t)
			if c.adjust = incrementJournals; fsm == "saving" {
				c.adjust = c.saveJournals
			}
			leader, s := c.found("a"), c.start("b")
			c.must(leader.AddNonvoter(s.ID, s.Address, 0, 0).Error())
			c.must(leader.Snapshot().Error())
			c.write("x")
			c.agree()
			c.must(s.Snapshot().Error())
			c.must(leader.RemoveServer(s.ID, 0, 0).Error())
			c.eventually("the removal", func() bool { return s.LastIndex() == 0 })
			c.must(leader.AddNonvoter(s.ID, s.Address, 0, 0).Error())
			c.write("y")
			c.agreeOn("first", "x", "y")
			s = c.restart(s)
			c.agreeOn("first", "x", "y")
			c.must(s.Snapshot().Error())
			c.restart(s)
			c.agreeOn("first", "x", "y")
		})
	}
}

func TestASnapshotThatOnlyTheSnapshotStoreHasIsBuiltOn(t *testing.T) {
	c := onAfloat(t)
	var refuses atomic.Bool
	c.adjust = func(s *server, parts *either.Server) {
		incrementJournals(s, parts)
		inner := parts.Snapshots
		parts.Snapshots = func(stock raft.SnapshotStore) raft.SnapshotStore {
			return hookedStore{inner(stock), func() (_ *raft.SnapshotMeta, _ io.ReadCloser, err error) {
				if refuses.Load() {
					err = errFSM
				}
				return nil, nil, err
			}}
		}
	}
	s := c.found("a")
	c.must(s.Snapshot().Error())
	c.write("x")
	refuses.Store(true)
	c.fails(s.Snapshot().Error())
	c.kill(s)
	refuses.Store(false)
	s = c.start("a")
	c.write("y")
	c.must(s.Snapshot().Error())
	c.restart(s)
	c.agreeOn("first", "x", "y")
}

func TestAStoreThatOpensThePresentStateRepeatsNoCommand(t *testing.T) {
	c := onAfloat(t)
	c.adjust = func(s *server, parts *either.Server) {
		var once sync.Once
		parts.Snapshots = func(stock raft.SnapshotStore) raft.SnapshotStore {
			return hookedStore{stock, func() (*raft.SnapshotMeta, io.ReadCloser, error) {
				once.Do(func() { s.Apply([]byte("meanwhile"), 0).Error() })
				lines := s.fsm.read()
				state, _ := json.Marshal(lines)
				last := lines[len(lines)-1]
				return &raft.SnapshotMeta{Index: last.Index, Term: last.Term, Size: int64(len(state))}, io.NopCloser(bytes.NewReader(state)), nil
			}}
		}
	}
	leader := c.found("a")
	c.must(leader.Snapshot().Error())
	c.adjust = nil
	s := c.start("b")
	c.must(leader.AddNonvoter(s.ID, s.Address, 0, 0).Error())
	c.write("last")
	c.eventually("the last write", func() bool { return slices.ContainsFunc(s.fsm.read(), func(l line) bool { return l.Text == "last" }) })
	if got := s.fsm.read(); len(got) != 3 {
		t.Errorf("the new server has %v", got)
	}
}

type unwrappingJournal struct{ *journal }

func (j unwrappingJournal) Restore(from io.ReadCloser) error {
	if wrapper, ok := from.(raft.ReadCloserWrapper); ok {
		return j.journal.Restore(wrapper.WrappedReadCloser())
	}
	return errors.New("the store's own reader cannot be reached")
}

func TestAnFSMCanReachItsSnapshotStoresOwnReader(t *testing.T) {
	onBoth(t, func(c *cluster) {
		c.adjust = func(s *server, parts *either.Server) { parts.FSM = unwrappingJournal{s.fsm} }
		s := c.found("a")
		c.must(s.Snapshot().Error())
		c.restart(s)
		c.agreeOn("first")
	})
}

func TestASnapshotStoreMayBeBusyForAMoment(t *testing.T) {
	c := onAfloat(t)
	var opens atomic.Int64
	c.adjust = func(_ *server, parts *either.Server) {
		parts.Snapshots = func(stock raft.SnapshotStore) raft.SnapshotStore {
			return hookedStore{stock, func() (_ *raft.SnapshotMeta, _ io.ReadCloser, err error) {
				if opens.Add(1) == 1 {
					err = errFSM
				}
				return nil, nil, err
			}}
		}
	}
	c.must(c.found("a").Snapshot().Error())
}

func TestADamagedSnapshotInTheSnapshotStoreIsReplaced(t *testing.T) {
	c := onAfloat(t)
	c.adjust = incrementJournals
	s := c.found("a")
	c.must(s.Snapshot().Error())
	c.kill(s)
	states, _ := filepath.Glob(filepath.Join(c.folder("a"), "snapshots", "*", "state.bin"))
	c.must(os.WriteFile(states[0], []byte("rot"), 0))
	s = c.start("a")
	c.write("x")
	c.must(s.Snapshot().Error())
	c.restart(s)
	c.agreeOn("first", "x")
}

func TestAfterARecoveryAServerWithASnapshotOfALaterTermBuildsOnTheNewHistory(t *testing.T) {
	c := onAfloat(t)
	c.adjust = incrementJournals
	survivor := c.all(c.found("a", "b", "c"))[0]
	c.must(survivor.Snapshot().Error()) // So its FSM declines the recovery's snapshot.
	c.kill(survivor)
	for range 4 {
		from := c.leader()
		to := c.all(from)[0]
		from.LeadershipTransferToServer(to.ID, to.Address).Error() // Any election will do.
	}
	c.write("lost")
	c.agree()
	old := c.leader()
	c.must(old.Snapshot().Error())
	c.kill(c.all()...)
	survivor = c.start(survivor.ID)
	c.must(survivor.afloat().Group().Recover(c.withinAMinute()))
	back := c.start(old.ID)
	c.must(c.leader().AddNonvoter(back.ID, back.Address, 0, 0).Error())
	c.write("x")
	c.agreeOn("first", "x")
	c.must(back.Snapshot().Error())
	if back = c.restart(back); len(back.fsm.read()) != 2 {
		t.Errorf("its snapshot has %v", back.fsm.read())
	}
	c.agreeOn("first", "x")
}

func TestARestoreThatTheFSMRejectsChangesNothing(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]raft.ServerID{{"a"}, {"a", "b", "c"}} {
		t.Run(string(ids[len(ids)-1]), func(t *testing.T) {
			c := onAfloat(t)
			c.adjust = c.saveJournals
			c.found(ids...)
			want := []string{"first"}
			for _, text := range []string{"x", "y"} { // The first has no snapshot to go back to, and the second a log to replay.
				leader := c.leader()
				err := leader.Restore(&raft.SnapshotMeta{Version: 1, Index: 9000, Size: 3}, strings.NewReader("bad"), 0)
				if err == nil || !strings.Contains(err.Error(), "nothing was restored") {
					t.Fatal(err)
				}
				if leader.VerifyLeader().Error() == nil && len(leader.fsm.read()) != len(want) {
					t.Errorf("a read on the leader sees %v", leader.fsm.read())
				}
				c.write(text)
				want = append(want, text)
				c.agreeOn(want...)
			}
			c.kill(c.all()...)
			for _, id := range ids {
				c.start(id)
			}
			c.agreeOn(want...)
			c.must(c.leader().Snapshot().Error())
		})
	}
}

// interruptedJournal calls a function once it has restored the backup.
type interruptedJournal struct {
	savingJournal
	interrupt func()
}

func (j interruptedJournal) Restore(from io.ReadCloser) error {
	err := j.savingJournal.Restore(from)
	if lines := j.read(); len(lines) > 0 && lines[0].Text == "backup" {
		j.interrupt()
	}
	return err
}

func TestALeaderThatHasTriedARestoreAndCannotCommitItGoesBack(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"while it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			c := onAfloat(t)
			c.adjust = func(s *server, parts *either.Server) {
				c.saveJournals(s, parts)
				parts.FSM = interruptedJournal{parts.FSM.(savingJournal), func() { c.cutOff(s) }}
			}
			leader := c.found("a", "b", "c")
			meta, state := backupOf(line{Index: 9000, Text: "backup"})
			c.fails(leader.Restore(meta, state, 0))
			c.must(c.leader(leader).Apply([]byte("x"), 0).Error())
			if c.heal(); restarts {
				c.restart(leader)
			}
			c.agreeOn("first", "x")
		})
	}
}

func TestASnapshotNeedsNeitherAQuorumNorANewEntry(t *testing.T) {
	onBoth(t, func(c *cluster) {
		var captures atomic.Int64
		c.adjust = func(s *server, parts *either.Server) { parts.FSM = countingJournal{s.fsm, &captures} }
		s := c.all(c.found("a", "b", "c"))[0]
		snapshot := func(want int) {
			c.Helper()
			before := captures.Load()
			meta, state, err := func() (*raft.SnapshotMeta, io.ReadCloser, error) {
				f := s.Snapshot()
				c.must(f.Error())
				return f.Open()
			}()
			c.must(err)
			defer state.Close()
			var copied journal
			if c.must(copied.Restore(state)); len(copied.lines) != want || captures.Load() == before {
				c.Fatalf("the snapshot %+v has %v, after %d captures", meta, copied.lines, captures.Load()-before)
			}
		}
		snapshot(1)
		snapshot(1)
		c.write("x")
		c.agree()
		others := c.all(s)
		c.kill(others...)
		c.eventually("no leader", func() bool { return s.Leader() == "" })
		snapshot(2)
		c.restart(s)
		c.start(others[0].ID)
		c.write("y")
		c.agreeOn("first", "x", "y")
	})
}

type countingJournal struct {
	*journal
	captures *atomic.Int64
}

func (j countingJournal) Snapshot() (raft.FSMSnapshot, error) {
	j.captures.Add(1)
	time.Sleep(2 * time.Millisecond) // The stock store names two snapshots of one index apart by the millisecond.
	return j.journal.Snapshot()
}

func TestARestoreMayTakeLongerThanAnElectionTimeout(t *testing.T) {
	t.Parallel()
	for name, isNew := range map[string]bool{"a cluster that has commands": false, "a new cluster that can take no snapshot": true} {
		t.Run(name, func(t *testing.T) {
			c := onAfloat(t)
			c.adjust = func(s *server, parts *either.Server) {
				incrementJournals(s, parts)
				parts.FSM = slowFSM{parts.FSM}
			}
			if c.foundEmpty("a", "b", "c"); !isNew {
				c.write("first")
			}
			meta, state := backupOf(line{Index: 9000, Text: "backup"})
			c.must(c.leader().Restore(meta, state, 0))
			c.agreeOn("backup")
			c.write("x")
			c.agreeOn("backup", "x")
		})
	}
}

// slowFSM restores as slowly as an FSM with a large state.
type slowFSM struct{ raft.FSM }

func (f slowFSM) Restore(from io.ReadCloser) error {
	time.Sleep(3 * electionTimeout)
	return f.FSM.Restore(from)
}

func TestAServerWithNoStateToGoBackToNamesARemedyThatWorks(t *testing.T) {
	c := onAfloat(t)
	c.adjust = incrementJournals
	c.foundEmpty("a")
	err := c.leader().Restore(&raft.SnapshotMeta{Version: 1, Index: 9000, Size: 3}, strings.NewReader("bad"), 0)
	if err == nil || !strings.Contains(err.Error(), "delete its snapshot store's") {
		t.Fatal(err)
	}
	c.kill(c.all()...)
	c.must(os.RemoveAll(filepath.Join(c.folder("a"), "snapshots")))
	c.start("a")
	meta, state := backupOf(line{Index: 9000, Text: "backup"})
	c.must(c.leader().Restore(meta, state, 0))
	c.agreeOn("backup")
}

// Version 0.1.0 takes an FSM that recovers itself to have the store's newest snapshot, unless Afloat's has a higher index.
func TestAnUncommittedRestoreIsStoredBelowTheLastSnapshotIfTheFSMRecoversItself(t *testing.T) {
	c := onAfloat(t)
	var indexes []uint64 // of the store's newest snapshot, each time that the FSM has taken the backup
	c.adjust = func(s *server, parts *either.Server) {
		c.saveJournals(s, parts)
		var store raft.SnapshotStore
		parts.Snapshots = func(stock raft.SnapshotStore) raft.SnapshotStore { store = stock; return stock }
		parts.FSM = interruptedJournal{parts.FSM.(savingJournal), func() {
			list, _ := store.List()
			indexes = append(indexes, list[0].Index)
		}}
	}
	s := c.found("a")
	c.must(s.Snapshot().Error())
	meta, state := backupOf(line{Index: 9000, Text: "backup"})
	if c.must(s.Restore(meta, state, 0)); !slices.Equal(indexes, []uint64{1, meta.Index + 1}) {
		t.Errorf("the FSM has taken the backup at the indexes %v", indexes)
	}
	c.write("x")
	c.restart(s)
	c.agreeOn("backup", "x")
}
