package statemachine_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend"
)

// recoverFromHost1 starts three stopped hosts, and rebuilds group 1 on them from host 1's replica.
func recoverFromHost1(t *testing.T, c *afloattest.Cluster, files shelf) {
	t.Helper()
	for _, id := range c.IDs() {
		check(t, c.Start(id, files.build()))
		check(t, c.Host(id).Accept(c.Context()))
	}
	group := c.Host(1).Group(1)
	check(t, group.Recover(c.Context()))
	check(t, group.AddVoter(c.Context(), 2, c.Host(2).Addr()))
	check(t, group.AddVoter(c.Context(), 3, c.Host(3).Addr()))
}

// The files beside an imported store are from a log that no longer exists. A host that believed
// them would skip as many new writes as the backup lacked, and differ from its peers for good.
func TestFilesFromAfterABackupAreNotBelievedOnceItIsRestored(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	var backup bytes.Buffer
	check(t, c.Host(1).Storage().BackupWith(&backup, []afloat.GroupID{1}))
	write(t, c, 1, "x", 50) // the writes that the restore is to undo
	mustAgree(t, c, "map[a:5 x:50]", 1, 2, 3)

	cluster := c.Host(1).ClusterID()
	for _, id := range c.IDs() {
		loseStore(c, id)
	}
	check(t, afloat.ImportStoreInto(cluster, afloat.Config{ID: 1, Dir: c.Dir(1), RuntimeDir: afloattest.RuntimeDir(t)}, "", &backup))
	recoverFromHost1(t, c, files)
	check(t, c.Host(1).Group(1).Transfer(c.Context(), 2))
	write(t, c, 2, "b", 100)
	mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)
	for _, id := range c.IDs() {
		files.mustHaveSetAside(t, id, []byte(`"x":50`))
	}
}

// A recovery begins a new history, which uses the old one's indexes again. A copy of the files from the old one is then put back.
func TestFilesOfAnotherHistoryAreNotBelieved(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	c.Stop(1)
	write(t, c, 2, "x", 30) // the recovery will lose these
	mustAgree(t, c, "map[a:5 x:30]", 2)
	nightly := files.read(t, 2, 1)
	for _, id := range []afloat.HostID{2, 3} {
		loseStore(c, id)
		check(t, os.Remove(files.path(id, 1)))
	}
	recoverFromHost1(t, c, files)
	write(t, c, 1, "b", 100)
	mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)

	files.replace(t, c, 2, nightly)
	mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)
	files.mustHaveSetAside(t, 2, nightly)
}

// Each foreign file is tried while its index is ahead of the group's log, and again when the log has passed it.
func TestFilesOfAnotherGroupOrClusterAreNotBelieved(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	c.Create(2, "diary")
	for range 20 {
		_, err := c.Host(3).Group(2).NewSession().Propose(c.Context(), []byte("z"))
		check(t, err)
	}
	other, otherFiles := start(t, 3)
	write(t, other, 3, "y", 15)
	foreign := [][]byte{files.read(t, 3, 2), otherFiles.read(t, 3, 1)}

	try := func(host afloat.HostID, want string) {
		for _, content := range foreign {
			files.replace(t, c, host, content)
			mustAgree(t, c, want, 1, 2, 3)
			files.mustHaveSetAside(t, host, content)
		}
	}
	try(2, "map[a:5]")
	write(t, c, 1, "b", 40)
	try(3, "map[a:5 b:40]")
}

// putStoresBack lets the files take 50 more writes, and then starts every host on a copy of its store from before those.
// The operator wrongly vouches for them, so the group makes new entries at indexes that the files have applied, in the same incarnation.
func putStoresBack(t *testing.T, c *afloattest.Cluster, files shelf, whileStopped func()) {
	t.Helper()
	copies := map[afloat.HostID]string{}
	for _, id := range c.IDs() {
		c.Kill(id)
		copies[id] = t.TempDir()
		check(t, os.CopyFS(copies[id], os.DirFS(c.Dir(id))))
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, files.build()))
	}
	write(t, c, 1, "x", 50)
	mustAgree(t, c, "map[a:5 x:50]", 1, 2, 3)

	for _, id := range c.IDs() {
		loseStore(c, id)
		check(t, os.CopyFS(c.Dir(id), os.DirFS(copies[id])))
	}
	whileStopped()
	for _, id := range c.IDs() {
		check(t, c.Start(id, files.build()))
		check(t, c.Host(id).Vouch(c.Context()))
	}
}

func TestFilesThatAreAheadOfEveryStoreAreNotBelieved(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(*testing.T, *afloattest.Cluster){
		"a read comes first":  func(t *testing.T, c *afloattest.Cluster) { mustAgree(t, c, "map[a:5]", 3, 2, 1) },
		"a write comes first": func(*testing.T, *afloattest.Cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, files := start(t, 3)
			snapshot(t, c)
			old := files.read(t, 1, 1)
			putStoresBack(t, c, files, func() { check(t, os.WriteFile(files.path(1, 1), old, 0o600)) })
			first(t, c)
			write(t, c, 1, "b", 100)
			mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)
			files.mustHaveSetAside(t, 2, []byte(`"x":50`))
			files.mustHaveSetAside(t, 3, []byte(`"x":50`))
		})
	}
}

// By the time that host 3 opens its newer files, the group has committed more than they hold, but in a later term.
func TestFilesThatEndWithAnEntryOfAnotherTermAreNotBelieved(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	snapshot(t, c)
	old, newer := files.read(t, 1, 1), []byte(nil)
	putStoresBack(t, c, files, func() {
		newer = files.read(t, 3, 1)
		for _, id := range c.IDs() {
			check(t, os.WriteFile(files.path(id, 1), old, 0o600))
		}
	})
	for _, id := range []afloat.HostID{1, 2, 3, 1} {
		check(t, c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Transfer(ctx, id) }))
	}
	write(t, c, 1, "b", 100)
	files.replace(t, c, 3, newer)
	mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)
	files.mustHaveSetAside(t, 3, newer)
}

// The stores have left their state to the files, and no host has files that fit them. So none can answer until it is given some.
func TestAGroupWhoseFilesAreAllAheadOfItsStoresKeepsThemAndAnswersNothing(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	snapshot(t, c)
	old := files.read(t, 1, 1)
	putStoresBack(t, c, files, func() {})
	for _, id := range c.IDs() {
		c.Eventually("the files are set aside", func() bool {
			if got, err := c.Host(id).Group(1).Read(c.Context(), nil); err == nil {
				t.Fatalf("host %d answers %s", id, got)
			}
			return files.hasSetAside(id, []byte(`"x":50`))
		})
	}
	files.replace(t, c, 1, old)
	mustAgree(t, c, "map[a:5]", 1, 2, 3)
	write(t, c, 1, "b", 100)
	mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)
}

// refill replaces a host's disk, with its store and its files.
func refill(t *testing.T, c *afloattest.Cluster, id afloat.HostID, files shelf, build afloattest.Build) {
	t.Helper()
	loseStore(c, id)
	check(t, errors.Join(os.RemoveAll(files.path(id, 1)), c.Start(id, build)))
	c.WaitHealthy(1, id)
	c.Accept(id)
}

// Whoever adopts Afloat has data already, in files that have no stamp. The log alone would not bring it to another host.
func TestAGroupFoundedOnExistingDataGivesItToAHostThatIsRefilled(t *testing.T) {
	t.Parallel()
	for name, holders := range map[string][]afloat.HostID{"on every founder": {1, 2, 3}, "on the first founder": {1}} {
		t.Run(name, func(t *testing.T) {
			files := shelf(t.TempDir())
			for _, id := range holders {
				d := newDiary(files.path(id, 1))
				d.State.Counts["old"] = 1000
				check(t, d.save())
			}
			c := afloattest.Start(t, 3, files.build())
			c.Create(1, "diary")
			write(t, c, 1, "a", 5)
			mustAgree(t, c, "map[a:5 old:1000]", 1, 2, 3)
			refill(t, c, 3, files, files.build())
			mustAgree(t, c, "map[a:5 old:1000]", 1, 2, 3)
		})
	}
}

func TestAGroupFoundedWithASnapshotGivesItToEveryHostNowAndLater(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*afloat.Kind){
		"on disk": func(*afloat.Kind) {},
		"in memory": func(k *afloat.Kind) {
			*k = afloat.Kind{Name: k.Name, New: func(afloat.GroupID) afloat.StateMachine { return newDiary("") }}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files, want := shelf(t.TempDir()), state{Counts: map[string]int{"old": 1000}, Bulk: make([]byte, 3*backend.ChunkBytes)}
			_, _ = rand.NewChaCha8([32]byte{}).Read(want.Bulk)
			build := files.build(change)
			c := afloattest.Start(t, 3, build)
			_, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{
				ID: 1, Kind: "diary", Founders: c.IDs(),
				Snapshot: func(w io.Writer) error { return json.NewEncoder(w).Encode(want) },
			})
			check(t, err)
			mustAgree(t, c, want.String(), 1, 2, 3)

			write(t, c, 2, "a", 1)
			want.Counts["a"]++
			refill(t, c, 1, files, build) // the proposer, so that nothing depends on it
			mustAgree(t, c, want.String(), 1, 2, 3)

			for _, id := range c.IDs() {
				check(t, c.Host(id).Group(1).Snapshot(c.Context()))
			}
			refill(t, c, 3, files, build)
			c.Restart(2, build)
			mustAgree(t, c, want.String(), 1, 2, 3)
		})
	}
}

// These are the steps of docs/building/shipping-an-upgrade.md, in a group that takes no write after its level has risen.
func TestAMachineOnDiskLearnsOfALevelBeforeItsOldCodeIsDeleted(t *testing.T) {
	t.Parallel()
	files := shelf(t.TempDir())
	both := func(k *afloat.Kind) { k.Level = 2 }
	onlyNew := func(k *afloat.Kind) {
		open := k.Open
		k.Level, k.MinLevel = 2, 2
		k.Open = func(group afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			sm, stamp, err := open(group)
			if err == nil && stamp != (afloat.Stamp{}) && sm.(*diary).Layout < 2 {
				return nil, afloat.Stamp{}, errors.New("the file has layout 1, whose code is deleted")
			}
			return sm, stamp, err
		}
	}
	c := afloattest.Start(t, 3, files.build(both))
	c.Create(1, "diary")
	write(t, c, 1, "a", 5)
	for _, id := range c.IDs() {
		check(t, c.Host(id).Group(1).Upgrade(c.Context(), afloat.Level{App: 2}))
	}
	mustAgree(t, c, "map[a:5]", 1, 2, 3)
	for _, id := range c.IDs() {
		c.Eventually("the files have the new layout, with no snapshot asked for", func() bool {
			return bytes.Contains(files.read(t, id, 1), []byte(`"Layout":2`))
		})
	}
	snapshot(t, c)
	c.Stop(3)
	check(t, c.Start(3, files.build(onlyNew)))
	if got, err := c.Host(3).Group(1).Read(c.Context(), nil); string(got) != "map[a:5]" {
		t.Errorf("every step of the guide was taken, and the new build answers %q, %v", got, err)
	}
}

// A host has lost its store, but its files are the last copy of the state, and the leader itself has nothing to give it in their place.
func TestTheLastCopyOfTheStateIsNotDeleted(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	snapshot(t, c)
	c.Kill(1)
	c.Kill(2)
	loseStore(c, 3)
	check(t, errors.Join(os.Remove(files.path(1, 1)), os.Remove(files.path(2, 1))))
	for _, id := range c.IDs() {
		check(t, c.Start(id, files.build()))
	}
	// No event says that nothing will happen, so this watches for ten election timeouts.
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if content := files.read(t, 3, 1); !bytes.Contains(content, []byte(`"a":5`)) {
			t.Fatalf("the only copy of the state has become %s", content)
		}
	}
	if aside := files.setAside(3, 1); len(aside) > 0 {
		t.Errorf("files of the right history were set aside as %v", aside)
	}
	files.replace(t, c, 1, files.read(t, 3, 1)) // as docs/operating/troubleshooting.md advises
	mustAgree(t, c, "map[a:5]", 1, 2, 3)
}

func TestDamagedFilesAreSetAsideAndRefilled(t *testing.T) {
	t.Parallel()
	for call, provoke := range map[string]func(*afloattest.Cluster){
		"Open":     func(*afloattest.Cluster) {},
		"Restore":  func(*afloattest.Cluster) {},
		"Apply":    func(*afloattest.Cluster) {},
		"Query":    func(c *afloattest.Cluster) { _, _ = c.Host(3).Group(1).Read(c.Context(), nil) },
		"Sync":     func(c *afloattest.Cluster) { _ = c.Host(3).Group(1).Snapshot(c.Context()) },
		"Snapshot": func(c *afloattest.Cluster) { _ = c.Host(3).Storage().BackupWith(io.Discard, []afloat.GroupID{1}) },
	} {
		for how, panics := range map[string]bool{"fails": false, "panics": true} {
			t.Run(call+" "+how, func(t *testing.T) {
				t.Parallel()
				c, files := start(t, 3)
				old := files.read(t, 3, 1)
				write(t, c, 3, "a", 1)
				mustAgree(t, c, "map[a:6]", 3)
				snapshot(t, c)
				if call != "Restore" { // for which the file must be behind the snapshot
					old = files.read(t, 3, 1)
				}
				var d diary
				check(t, json.Unmarshal(old, &d))
				d.Rot, d.Panics = call, panics
				rotten, _ := json.Marshal(d)
				files.replace(t, c, 3, rotten)

				write(t, c, 1, "b", 1)
				c.Eventually("host 3 has set its file aside", func() bool {
					provoke(c)
					return files.hasSetAside(3, []byte(`"Rot":"`+call))
				})
				mustAgree(t, c, "map[a:6 b:1]", 1, 2, 3)
				if aside := files.setAside(3, 1); len(aside) != 1 {
					t.Errorf("host 3 has set aside %v", aside)
				}
			})
		}
	}
}

// No peer can refill it, so its file is all that an operator has to repair.
func TestASoleReplicasDamagedFilesAreNotDeleted(t *testing.T) {
	t.Parallel()
	c, files := start(t, 1)
	snapshot(t, c)
	sound := files.read(t, 1, 1)
	damaged := sound[:len(sound)-1]
	files.replace(t, c, 1, damaged)
	c.Eventually("the file is set aside", func() bool { return files.hasSetAside(1, damaged) })
	if got, err := c.Host(1).Group(1).Read(c.Context(), nil); err == nil {
		t.Errorf("without its state, the replica answers %s", got)
	}

	files.replace(t, c, 1, sound)
	mustAgree(t, c, "map[a:5]", 1)
	files.mustHaveSetAside(t, 1, damaged)
}

// The machine fails to open, but does not call its files damaged, so they stay and it stays stopped.
func TestOneStoppedMachineDoesNotStopAHostsBackup(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	c.Create(2, "diary")
	_, err := c.Host(3).Group(2).Propose(c.Context(), []byte("z"))
	check(t, errors.Join(err, c.Host(3).Group(1).Snapshot(c.Context())))
	c.Stop(3)
	check(t, errors.Join(os.Remove(files.path(3, 1)), os.Mkdir(files.path(3, 1), 0o700)))
	check(t, c.Start(3, files.build()))
	c.WaitHealthy(2, 3)

	var backup bytes.Buffer
	if err := c.Host(3).Storage().BackupWith(&backup, []afloat.GroupID{1}); !errors.Is(err, afloat.ErrPartialBackup) || !strings.Contains(err.Error(), "group 1") {
		t.Errorf("Backup does not name the group that it lacks: %v", err)
	}
	restored := afloat.Config{ID: 3, Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t)}
	check(t, afloat.ImportStore(restored, "", &backup))
	if report, err := afloat.InspectStore(restored); err != nil || len(report.Replicas) != 1 || report.Replicas[0].Group != 2 {
		t.Errorf("the backup holds %+v (%v), and should hold the healthy group 2", report.Replicas, err)
	}
	if aside := files.setAside(3, 1); len(aside) > 0 {
		t.Errorf("host 3 has set aside %v", aside)
	}
}
