package hashicorp_test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/internal/either"
	"github.com/afloat-raft/afloat/hashicorp/oldstore"
)

func onOldStores(t *testing.T, scenario func(old *cluster)) {
	onEach(t, scenario, either.Bolt, either.WAL)
}

// successor returns a cluster on Afloat whose servers import the folders of this one, but for some.
func (c *cluster) successor(without ...raft.ServerID) *cluster {
	next := newCluster(c.T, either.Afloat)
	next.adjust = func(s *server, parts *either.Server) {
		if !slices.Contains(without, s.ID) {
			parts.Options.Import = c.library.Import(c.folder(s.ID))
		}
	}
	return next
}

// fingerprint has the checksum and the time of change of every file and folder.
func (c *cluster) fingerprint() map[string]string {
	files := map[string]string{}
	c.must(filepath.Walk(c.dir, func(path string, info fs.FileInfo, err error) error {
		c.must(err)
		file, err := os.Open(path)
		c.must(err)
		sum := crc32.NewIEEE()
		io.Copy(sum, file)
		files[path] = fmt.Sprint(info.Mode(), info.Size(), info.ModTime(), sum.Sum32())
		return file.Close()
	}))
	return files
}

func TestAnImportTakesTheNewestLogAndLeavesTheFoldersAlone(t *testing.T) {
	onOldStores(t, func(old *cluster) {
		// One server has the longest log, of writes that were never committed. One is behind, and lacks the newest voter.
		deposed := old.found("a", "b", "c", "d")
		old.cutOff(deposed)
		var unacknowledged raft.Future
		for range 40 {
			unacknowledged = deposed.Apply([]byte("lost"), 0)
		}
		old.fails(unacknowledged.Error())
		old.kill(deposed)
		old.write("1", "2", "3", "4", "5", "6")
		leader := old.leader()
		behind := old.all(leader)[0]
		e := old.start("e")
		old.cutOff(behind)
		old.must(leader.AddVoter(e.ID, e.Address, 0, 0).Error())
		old.kill(behind)
		old.write("7")
		old.agree()
		for _, s := range old.all() {
			old.must(s.Snapshot().Error())
		}
		old.must(leader.ApplyLog(raft.Log{Data: []byte("8"), Extensions: []byte("more")}, 0).Error())
		old.kill(old.all()...)
		before, acknowledged := old.fingerprint(), leader.fsm.read()

		c, all := old.successor(), voters("a", "b", "c", "d", "e").Servers
		for _, s := range all {
			c.fails(c.start(s.ID).BootstrapCluster(voters(s.ID)).Error(), raft.ErrCantBootstrap)
		}
		c.write("9")
		want := strings.Fields("first 1 2 3 4 5 6 7 8 9")
		c.agreeOn(want...)
		c.agreeOnServers(all...)
		if got := c.leader().fsm.read(); !slices.Equal(got[:len(acknowledged)], acknowledged) {
			c.Errorf("the import has made %v of %v", got, acknowledged)
		}
		c.wipe(c.running[leader.ID]) // With an empty folder it imports again, which must not bring the old state back.
		c.start(leader.ID)
		c.agreeOn(want...)
		c.kill(c.all()...)
		if after := old.fingerprint(); !maps.Equal(before, after) {
			c.Errorf("the old folders were %v, and are %v", before, after)
		}
		c.must(os.RemoveAll(old.dir))
		for _, s := range all {
			c.start(s.ID)
		}
		c.agreeOn(want...)
	})
}

func TestAnImportNeedsTheLogsOfAMajority(t *testing.T) {
	t.Parallel()
	old := newCluster(t, either.Bolt)
	leader := old.found("a", "b", "c")
	followers := old.all(leader)
	behind, other := followers[0], followers[1]
	old.kill(behind)
	old.write("x")
	old.kill(leader, other)

	c := old.successor(leader.ID, other.ID)
	c.start(behind.ID)
	c.must(c.start(other.ID).BootstrapCluster(voters("a", "b", "c")).Error())
	empty := c.start(leader.ID)
	c.logs("only 1 of 3 voters have a log to import")
	c.kill(empty)
	c.adjust = old.successor().adjust
	c.start(leader.ID)
	c.agreeOn("first", "x")
}

func TestAFolderThatIsInUseOrDamagedIsRefused(t *testing.T) {
	onOldStores(t, func(old *cluster) {
		leader, c := old.found("a"), old.successor()
		refused := func(how string, want error) {
			c.Helper()
			if _, err := c.tryStart(named("a")); err == nil || want != nil && !errors.Is(err, want) {
				c.Fatalf("%s: got %v, want %v", how, err, want)
			}
		}
		old.write("1", "2", "3", "4", "5")
		old.must(leader.Snapshot().Error())
		old.write("needle", "last")
		refused("in use", oldstore.ErrInUse)
		old.kill(leader)

		type harm struct {
			name, files string
			to          func([]byte) []byte
		}
		replace := func(from, to string) func([]byte) []byte {
			return func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(from), []byte(to)) }
		}
		harms := []harm{
			{"a changed snapshot", "snapshots/*/state.bin", replace("first", "fIrst")},
			{"cut metadata", "snapshots/*/meta.json", func(b []byte) []byte { return b[:len(b)/2] }},
			{"a changed index", "snapshots/*/meta.json", replace(`"Index":`, `"Index":1`)},
			{"an empty database", "*.db", func([]byte) []byte { return nil }},
			{"a cut database", "*.db", func(b []byte) []byte { return b[:2*os.Getpagesize()] }},
			{"a zeroed database", "*.db", func(b []byte) []byte { clear(b[2*os.Getpagesize():]); return b }},
		}
		if old.library == either.WAL {
			harms = append(harms,
				harm{"a changed entry", "*.wal", replace("needle", "noodle")},
				harm{"a changed last entry", "*.wal", replace("last", "lost")},
				harm{"a hole", "*.wal", func(b []byte) []byte { at := bytes.Index(b, []byte("needle")); clear(b[at-40 : at]); return b }})
		}
		for _, h := range harms {
			paths, _ := filepath.Glob(filepath.Join(old.folder("a"), h.files))
			if h.files == "*.wal" {
				c.must(os.Truncate(paths[0], 1<<20)) // The rest is zeros.
			}
			sound, err := os.ReadFile(paths[0])
			c.must(err)
			c.must(os.WriteFile(paths[0], h.to(bytes.Clone(sound)), 0))
			refused(h.name, oldstore.ErrDamaged)
			c.must(os.WriteFile(paths[0], sound, 0))
		}
		snapshots, _ := filepath.Glob(filepath.Join(old.folder("a"), "snapshots", "*"))
		c.must(os.Rename(snapshots[0], snapshots[0]+".tmp"))
		refused("no snapshot", raft.ErrLogNotFound)
		c.must(os.Rename(snapshots[0]+".tmp", snapshots[0]))

		c.start("a")
		c.agreeOn("first", "1", "2", "3", "4", "5", "needle", "last")
	})
}

func TestASnapshotTakesTheStateBackToHashicorpRaft(t *testing.T) {
	c := onAfloat(t)
	f := c.found("a", "b").Snapshot()
	c.must(f.Error())
	meta, state, err := f.Open()
	c.must(err)
	defer state.Close()
	back := newCluster(t, either.Bolt)
	back.must(back.start("a").BootstrapCluster(voters("a")).Error())
	back.must(back.leader().Restore(meta, state, 0))
	back.write("x")
	back.agreeOn("first", "x")
}

func TestAMoveIsRefusedIfHashicorpRaftHasTakenCommandsSinceTheLast(t *testing.T) {
	onOldStores(t, func(old *cluster) {
		old.kill(old.found("a"))
		c := old.successor()
		for _, writes := range [][]string{nil, {"x"}} {
			c.start("a")
			c.agreeOn("first")
			c.kill(c.all()...)
			old.start("a")
			old.write(writes...)
			old.kill(old.all()...)
		}
		if _, err := c.tryStart(named("a")); err == nil || !strings.Contains(err.Error(), "lacks its latest writes") {
			c.Fatal(err)
		}
		c = old.successor()
		c.start("a")
		c.agreeOn("first", "x")
	})
}

func TestAVoterWithoutItsOldFolderBeginsNoClusterOfItsOwn(t *testing.T) {
	t.Parallel()
	old := newCluster(t, either.Bolt)
	old.must(old.found("c", "b", "a").AddNonvoter("d", "d:1", 0, 0).Error())
	old.start("d")
	old.write("x")
	old.agree()
	old.kill(old.all()...)

	c := old.successor("a")
	if servers := c.start("d").GetConfiguration().Configuration().Servers; len(servers) != 4 {
		t.Errorf("the non-voter lists %v", servers)
	}
	c.start("b")
	c.must(c.start("a").BootstrapCluster(voters("a")).Error())
	c.logs("is importing a cluster of which this server is a voter")
	c.start("c")
	c.agreeOn("first", "x")
}

func TestAnOldLogWhoseBytesDifferFromTheOthersIsNotImported(t *testing.T) {
	t.Parallel()
	old := newCluster(t, either.Bolt)
	leader := old.found("a", "b", "c")
	old.write("needle", "last")
	old.agree()
	old.kill(old.all()...)
	path := filepath.Join(old.folder(leader.ID), "raft.db")
	sound, err := os.ReadFile(path)
	old.must(err)
	old.must(os.WriteFile(path, bytes.ReplaceAll(sound, []byte("needle"), []byte("noodle")), 0))

	c := old.successor()
	for _, id := range []raft.ServerID{"a", "b", "c"} {
		c.start(id)
	}
	c.logs("has other bytes in the same entries")
	c.adjust = old.successor(leader.ID).adjust
	c.restart(c.running[leader.ID])
	c.agreeOn("first", "needle", "last")
}

func TestAnImportIsNotRepeatedBesideALaterSnapshot(t *testing.T) {
	t.Parallel()
	old := newCluster(t, either.Bolt)
	old.kill(old.found("a"))
	c := old.successor()
	s := c.start("a")
	c.write("x")
	c.must(s.Snapshot().Error())
	c.kill(s)
	c.must(afloat.ForgetMark(c.store("a")))
	c.must(os.RemoveAll(c.store("a").Dir))
	c.start("a")
	c.logs("left from a cluster that has served")
}

// stalledStore holds up the second opening of its snapshot, with which the copy begins.
type stalledStore struct {
	hashicorp.OldStore
	opens int
	stall func()
}

func (s *stalledStore) Snapshot() (*raft.SnapshotMeta, io.ReadCloser, error) {
	if s.opens++; s.opens == 2 {
		s.stall()
	}
	return s.OldStore.Snapshot()
}

func TestAnImportEndsAlthoughTheServerThatGrantedItRestarts(t *testing.T) {
	t.Parallel()
	old := newCluster(t, either.Bolt)
	old.found("a", "b", "c")
	old.kill(old.all()...)

	c, resume := old.successor("a"), make(chan struct{}) // Of these ids, a has the lowest hash.
	goOn := sync.OnceFunc(func() { close(resume) })
	defer goOn()
	var copies atomic.Int64
	importing := c.adjust
	c.adjust = func(s *server, parts *either.Server) {
		if importing(s, parts); s.ID != "a" {
			open := parts.Options.Import
			parts.Options.Import = func() (hashicorp.OldStore, error) {
				store, err := open()
				return &stalledStore{OldStore: store, stall: func() { copies.Add(1); <-resume }}, err
			}
		}
	}
	a := c.start("a")
	c.start("b")
	c.start("c")
	c.eventually("the copy", func() bool { return copies.Load() > 0 })
	c.restart(a)
	seen := len(c.log.String())
	c.eventually("the other candidate's next attempts", func() bool {
		return copies.Load() > 1 || strings.Contains(c.log.String()[seen:], "the bootstrap is waiting")
	})
	goOn()
	c.agreeOn("first")
}
