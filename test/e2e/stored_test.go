package e2e

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/lab/runbook"
	"github.com/afloat-raft/afloat/kv"
)

// These tests open what the real programs of earlier commits have written. testdata/stored/make.sh made the fixtures.

const (
	// storedPort is the fixtures' base port. Their directories record the hosts' addresses, so each test has a network of its own.
	storedPort = 3370
	// storedKeys is how many keys and sessions each fixture has. The first half are in snapshots, and the rest in the log.
	storedKeys = 40
)

// fixture is an unpacked archive of a stopped fleet.
type fixture struct {
	shell
	commit, dir string
	spec        fleet.Cluster
	placement   map[afloat.GroupID][]afloat.HostID
	level       int
}

// eachFixture runs a test on both fleets of each commit.
func eachFixture(t *testing.T, commits []string, test func(fixture)) {
	rerunInOwnNetwork(t, func() { eachFixtureInTurn(t, commits, test) })
}

func eachFixtureInTurn(t *testing.T, commits []string, test func(fixture)) {
	for _, commit := range commits {
		for scene, level := range map[string]int{"mixed": 1, "committed": 2} {
			t.Run(commit+"-"+scene, func(t *testing.T) {
				f := fixture{shell: newLoneShell(t), commit: commit, dir: t.TempDir(), level: level}
				f.succeeds("tar", "-xzf", "testdata/stored/"+commit+"-"+scene+".tar.gz", "-C", f.dir)
				f.check(json.Unmarshal(f.read("cluster.json"), &f.spec))
				f.check(json.Unmarshal(f.read("placement.json"), &f.placement))
				test(f)
			})
		}
	}
}

func (f fixture) read(name string) []byte {
	f.Helper()
	b, err := os.ReadFile(filepath.Join(f.dir, name))
	f.check(err)
	return b
}

func (f fixture) store(id afloat.HostID) string { return filepath.Join(f.dir, fmt.Sprint("host-", id)) }

// emptyFleet returns a stopped cluster with the fixture's name and addresses, and no stores.
func (f fixture) emptyFleet() rig {
	f.Helper()
	r := newLoneShell(f.T).up(local.Options{
		Hosts: len(f.spec.Hosts), Groups: f.spec.Groups, Replicas: 3, BasePort: storedPort,
		HostArgs: []string{"--election-timeout", "300ms"}, // each recovery waits for a few
		Prepare:  func(c *fleet.Cluster) { c.Name = f.spec.Name },
	})
	r.check(r.Down(r.ctx))
	for _, h := range r.Hosts() {
		r.check(os.RemoveAll(h.Data))
	}
	r.check(r.ForgetCluster())
	return r
}

// restore follows docs/operating/host-backups.md with the fixture's files of one suffix, which are backups or exports.
func (f fixture) restore(suffix string) rig {
	f.Helper()
	r, backups := f.emptyFleet(), f.TempDir()
	var hosts []string
	for _, h := range r.Hosts() {
		hosts = append(hosts, fmt.Sprint(h.ID))
		r.check(os.Rename(f.store(h.ID)+suffix, filepath.Join(backups, fmt.Sprintf("host-%d.backup", h.ID))))
	}
	cluster := strings.TrimSpace(r.succeeds(newProgram, "store", "new-cluster", "--in", filepath.Join(backups, "host-1.backup")))
	steps := runbook.Steps(f.T, "../../docs/operating/host-backups.md", "Restoring a group, or the whole fleet", 3)
	run := func(step runbook.Step, host afloat.HostID) {
		f.Helper()
		step.Run(r.ctx, f.T, newProgram, "AFLOAT_CLUSTER="+r.File(), "BACKUPS="+backups, "HOSTS="+strings.Join(hosts, " "),
			"CLUSTER_ID="+cluster, "LOST=1000000 1 2 3", fmt.Sprint("HOST=", host), "STORE="+r.data(host), "RUNTIME=/dev/shm")
	}
	for _, h := range r.Hosts() {
		run(steps[0], h.ID)
		r.check(r.Start(r.ctx, h.ID, local.New))
	}
	run(steps[1], 1)
	run(steps[2], 1)
	return r
}

// expectWhole demands every member, key and session of the fixture, and that the fleet takes a new write.
func (f fixture) expectWhole(r rig) {
	f.Helper()
	var st status
	r.eventually("the fleet is healthy", func() bool { st = r.status(); return st.Healthy })
	if st.Groups.MinLevel != f.level || st.Reversible && f.level == 2 {
		f.Errorf("the groups are %+v, and reversible is %v; want level %d", st.Groups, st.Reversible, f.level)
	}
	voters := map[afloat.GroupID][]afloat.HostID{}
	r.eventually("every group has reported its voters", func() bool {
		for _, h := range r.Hosts() {
			report, err := r.Fleet().Report(r.ctx, h.ID)
			r.check(err)
			for _, g := range report.Led {
				voters[g.Group] = slices.Sorted(slices.Values(g.Voters))
			}
		}
		return len(voters) == len(f.placement)
	})
	for group, want := range f.placement {
		if !slices.Equal(voters[group], want) {
			f.Errorf("the voters of group %d are %v, want %v", group, voters[group], want)
		}
		r.operate("group checksum", "--group", group)
	}
	client := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: r.ClientAddrs()}))
	defer client.Close()
	for n := 1; n <= storedKeys; n++ {
		count := fmt.Sprint("count-", n)
		retried, err := client.Do(r.ctx, "ONCE", n, 1, 0, 0, "INCRBY", count, n).Int()
		if err != nil || retried != n {
			f.Errorf("the retry of session %d gave %d (%v), want its first result", n, retried, err)
		}
		for key, want := range map[string]string{fmt.Sprint("key-", n): fmt.Sprint("value-", n), count: fmt.Sprint(n)} {
			if got, err := client.Get(r.ctx, key).Result(); err != nil || got != want {
				f.Errorf("%s is %q (%v), want %q", key, got, err, want)
			}
		}
		if next, err := client.Do(r.ctx, "ONCE", n, 2, 0, 0, "INCRBY", count, 1).Int(); err != nil || next != n+1 {
			f.Errorf("the next write of session %d gave %d (%v), want %d", n, next, err, n+1)
		}
	}
	if level := batchLevels[f.commit]; level != 0 && f.level == 2 {
		if sum, err := client.Get(r.ctx, "batched").Int(); err != nil || sum != 100 || st.Groups.MinAppLevel != level {
			f.Errorf("the batches add up to %d (%v) at application level %d, want 100 at level %d", sum, err, st.Groups.MinAppLevel, level)
		}
	}
	for n := 121; n <= 150; n++ {
		if got, err := client.Get(r.ctx, fmt.Sprint("filler-", n%30)).Result(); err != nil || got != fmt.Sprintf("%0400d", n) {
			f.Errorf("filler %d is %q (%v)", n%30, got, err)
		}
	}
}

// batchLevels has the application level of each committed fixture that has batches.
var batchLevels = map[string]int{"93481c62": kv.LevelBatch, baseline: kv.LevelReserve}

var earlierFormats, currentFormat = []string{"a6566c3", "65a2d14"}, []string{"ea7e7c7", "f88932a2", "93481c62", baseline}

// expectedExport is what a store's own program exported. If the store has an IN-MEMORY file, the record that carries that comes before the end.
func (f fixture) expectedExport(id afloat.HostID) []byte {
	const endBytes = 9
	export := f.read(fmt.Sprintf("host-%d.export", id))
	word, err := os.ReadFile(filepath.Join(f.store(id), "IN-MEMORY"))
	if errors.Is(err, fs.ErrNotExist) {
		return export
	}
	appendRecord := func(stream []byte, tag byte, body []byte) []byte {
		record := append(binary.BigEndian.AppendUint32([]byte{tag}, uint32(len(body))), body...)
		sum := crc32.Update(binary.BigEndian.Uint32(stream[len(stream)-4:]), crc32.MakeTable(crc32.Castagnoli), record)
		return binary.BigEndian.AppendUint32(append(stream, record...), sum)
	}
	carrier := backend.State{Group: math.MaxUint64, Kind: fmt.Sprintf("IN-MEMORY %x", word), Removed: 1}
	return appendRecord(appendRecord(export[:len(export)-endBytes], 'R', backend.AppendState([]byte{0}, &carrier)), 'Z', nil)
}

// Peers could refill a store that opened with less than it has, so each is first compared with what its own program exported.
func TestStoresOfEarlierBuildsOpenWhole(t *testing.T) {
	eachFixture(t, currentFormat, func(f fixture) {
		for _, h := range f.spec.Hosts {
			f.succeeds(newProgram, "store", "verify", "--data", f.store(h.ID))
			if got := f.succeeds(newProgram, "store", "export", "--data", f.store(h.ID)); !bytes.Equal([]byte(got), f.expectedExport(h.ID)) {
				f.Errorf("the export of host %d differs from that of its own program", h.ID)
			}
		}
		r := f.emptyFleet()
		for _, h := range r.Hosts() {
			r.check(os.Rename(f.store(h.ID), h.Data))
			release := local.New
			if h.ID == 1 && f.level == 1 {
				release = local.Old
			}
			r.check(r.Start(r.ctx, h.ID, release))
		}
		f.expectWhole(r)
		if f.level == 1 {
			r.operate("storage migrate", "--host", 4, "--to", "pebble") // it was paused half way
			r.operate("storage migrate", "--host", 5, "--to", "flat")
		}
	})
}

// Today's export has one more record than the baseline's, which the baseline stores as a tombstone and hands back.
func TestTodaysBuildAndTheBaselineImportEachOthersExports(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()[1].Path
	eachFixture(t, []string{baseline}, func(f fixture) {
		through := func(program string, id afloat.HostID, export string) string {
			dir := f.TempDir()
			in, store := filepath.Join(dir, "export"), filepath.Join(dir, "store")
			f.check(os.WriteFile(in, []byte(export), 0o600))
			cluster, err := afloat.BackupCluster(strings.NewReader(export))
			f.check(err)
			f.succeeds(program, "store", "import", "--data", store, "--host", id, "--in", in, "--cluster-id", cluster, "--cluster", filepath.Join(f.dir, "cluster.json"))
			return f.succeeds(program, "store", "export", "--data", store)
		}
		for _, h := range f.spec.Hosts {
			theirs, ours := string(f.read(fmt.Sprintf("host-%d.export", h.ID))), f.succeeds(newProgram, "store", "export", "--data", f.store(h.ID))
			if through(newProgram, h.ID, through(earlier, h.ID, ours)) != through(newProgram, h.ID, ours) {
				f.Errorf("today's export of host %d has changed on its way through the baseline", h.ID)
			}
			if through(earlier, h.ID, through(newProgram, h.ID, theirs)) != through(earlier, h.ID, theirs) {
				f.Errorf("the baseline's export of host %d has changed on its way through today's build", h.ID)
			}
		}
	})
}

func TestBackupsOfEarlierBuildsAreRestoredWhole(t *testing.T) {
	eachFixture(t, currentFormat, func(f fixture) { f.expectWhole(f.restore(".backup")) })
}

func TestExportsOfEarlierFormatsAreRestoredWhole(t *testing.T) {
	eachFixture(t, earlierFormats, func(f fixture) { f.expectWhole(f.restore(".export")) })
}

func TestAStoreOfAnEarlierFormatIsNamedAndLeftAsItIs(t *testing.T) {
	eachFixture(t, earlierFormats, func(f fixture) {
		before := f.succeeds("tar", "-c", "-C", f.dir, ".")
		for _, h := range f.spec.Hosts {
			words := "that of build " + f.commit + "; nothing was changed. With that build's program, run `afloat store export`"
			for _, program := range []string{oldProgram, newProgram} {
				f.refuses(words, program, "host", "--cluster", filepath.Join(f.dir, "cluster.json"), "--id", h.ID, "--data", f.store(h.ID),
					"--listen-raft", "127.0.0.1:0", "--listen-client", "127.0.0.1:0", "--listen-admin", "127.0.0.1:0")
			}
			f.refuses(words, newProgram, "store", "export", "--data", f.store(h.ID))
		}
		if f.succeeds("tar", "-c", "-C", f.dir, ".") != before {
			f.Error("a refusal has changed a store")
		}
	})
}
