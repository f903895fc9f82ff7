package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func mustFail(t *testing.T, err, want error, words ...string) {
	t.Helper()
	if err == nil || (want != nil && !errors.Is(err, want)) {
		t.Fatalf("got error %v, want %v with %q", err, want, words)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Fatalf("the error %q does not say %q", err, word)
		}
	}
}

func TestStatusHasTheDocumentedFields(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 4, 3, "v1")
		data, err := json.Marshal(f.awaitHealth())
		f.must(err)
		for _, want := range []string{
			`"reversible":true`, `{"id":1,"zone":"a","up":true,"release":"v1","build":"`, `"authority":"flat","mirror":""`,
			`"groups":{"total":4,"leaderless":0`, `"min_protocol_level":1,"max_protocol_level":1`,
		} {
			if !bytes.Contains(data, []byte(want)) {
				t.Errorf("%s lacks %s", data, want)
			}
		}
	})
}

func TestListedHostsFoundTheFleetFromAJoinAddressAlone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		for _, id := range []afloat.HostID{2, 3} {
			f.options[id] = Options{Cluster: Cluster{Name: f.file.Name}, Join: []string{f.file.Hosts[0].Admin}}
		}
		f.up("v1").awaitHealth()
		f.must(retry(f.ctx, forever, func() error { return f.agent(3).Ready(f.ctx) }))
	})
}

func TestHostsRestartAndServeWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 1, 3, "v1")
		for _, id := range []afloat.HostID{4, 5, 6} {
			f.must(f.AddReplica(f.ctx, 1, id))
		}
		for _, id := range []afloat.HostID{1, 2, 3} {
			f.must(f.RemoveReplica(f.ctx, 1, id))
		}
		f.mustFail(f.RemoveReplica(f.ctx, 1, 4), ErrRefused, "fewer than three")
		dir, err := f.Directory(f.ctx)
		f.must(err)
		f.must(retry(f.ctx, forever, func() error {
			for _, id := range dir.Groups[0].Hosts {
				if f.agent(id).Directory().Version < dir.Version {
					return errors.New("a host has not heard yet")
				}
			}
			return nil
		}))

		f.stop(1, 2, 3, 4, 5, 6)
		for _, id := range dir.Groups[0].Hosts {
			f.options[id] = Options{Cluster: Cluster{Name: f.file.Name}, Join: []string{f.file.Hosts[0].Admin}}
			f.must(f.start(id, "v1"))
		}
		f.write()()
		f.Client = f.newClient(ClientOptions{})
		st := f.awaitStatus("the group has a leader", func(st Status) bool { return st.Groups.Leaderless == 0 })
		if st.Healthy || st.DirectoryLeader != 0 || st.Hosts[0].Up || !strings.Contains(st.Problems[0], "the directory has no leader") {
			t.Errorf("status: %+v", st)
		}
	})
}

func TestAWipedHostHealsButAWipedGroupIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 1, 3, "v1")
		verify := f.write()
		p := f.awaitHealth().Directory.Groups[0]
		f.stop(p.Hosts[0])
		f.wipe(p.Hosts[0])
		f.must(f.start(p.Hosts[0], "v1"))
		f.awaitHealth()
		verify()

		spare := except(f.known.Load().hostIDs(), p.Hosts...)
		for _, id := range spare {
			f.must(f.AddReplica(f.ctx, DirectoryGroup, id))
		}
		for _, id := range p.Hosts {
			f.must(f.RemoveReplica(f.ctx, DirectoryGroup, id))
		}
		f.stop(p.Hosts...)
		for _, id := range p.Hosts {
			f.wipe(id)
			f.options[id] = Options{Cluster: f.file, Join: []string{f.file.Hosts[spare[0]-1].Admin}}
			f.must(f.start(id, "v1"))
			if groups, err := f.agent(id).Host().Groups(f.ctx); err != nil || len(groups) > 0 {
				t.Fatalf("host %d has founded %+v (%v)", id, groups, err)
			}
		}
	})
}

func TestStatusNamesTheHostsToVouchFor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.awaitHealth()
		f.stop(1, 2, 3)
		f.must(afloat.ForgetMark(f.config(2, "v1")))
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1")))
		st := f.awaitStatus("both groups need vouching", func(st Status) bool { return len(st.Groups.NeedVouching) == 2 })
		if !slices.Equal(st.Groups.VouchFor, []afloat.HostID{2}) {
			t.Fatalf("groups: %+v", st.Groups)
		}
		_, err := f.PlanRecovery(f.ctx, 1, []afloat.HostID{3})
		f.mustFail(err, ErrRefused, "vouch")
		f.must(f.Vouch(f.ctx, 2))
		f.awaitStatus("they have leaders", func(st Status) bool { return st.Groups.Leaderless == 0 })
	})
}

// Unproven voters never count in a group of two, so a reboot stops them although both are up.
func TestStatusAdvisesVouchingForAGroupOfTwoVoters(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 3, 2, "v1")
		f.awaitHealth()
		f.stop(2)
		f.must(afloat.ForgetMark(f.config(2, "v1")))
		f.must(f.start(2, "v1"))
		st := f.awaitStatus("each of its three groups needs vouching", func(st Status) bool { return len(st.Groups.NeedVouching) == 3 })
		if !slices.Equal(st.Groups.VouchFor, []afloat.HostID{2}) {
			t.Fatalf("groups: %+v", st.Groups)
		}
		f.must(f.Vouch(f.ctx, 2))
		f.awaitHealth()
	})
}

func TestOneHostMigratesVerifiesAndIsBackedUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		verify := f.write()
		f.mustFail(f.Migrate(f.ctx, 2, "marble", "", nil), ErrRefused, "marble")
		f.mustFail(f.VerifyStorage(f.ctx, 2, nil), ErrRefused, "no mirror")
		var last afloat.StorageStatus
		f.must(f.Migrate(f.ctx, 2, "pebble", "", func(st afloat.StorageStatus) { last = st }))
		if last.Authority != "pebble" || last.Mirror != "flat" {
			t.Fatalf("after the migration: %+v", last)
		}
		passes := last.VerifyPasses
		f.must(f.VerifyStorage(f.ctx, 2, func(st afloat.StorageStatus) { last = st }))
		if last.VerifyPasses <= passes {
			t.Fatalf("no pass was made: %+v", last)
		}
		f.mustFail(f.order(f.ctx, 2, "storage/shed", order{}), ErrRefused, "the way back")
		f.mustFail(f.order(f.ctx, 2, "upgrade", order{}), ErrRefused, "only after")
		f.must(f.Migrate(f.ctx, 2, "flat", "", nil))
		verify()

		var backup bytes.Buffer
		f.must(f.Backup(f.ctx, 2, &backup))
		restored := f.config(2, "v2")
		restored.Dir, restored.Cluster = filepath.Join(f.root, "restored"), f.file.Name
		restored.Kinds = append(restored.Kinds, DirectoryKind())
		f.must(afloat.ImportStore(restored, "pebble", &backup))
		if report, err := afloat.InspectStore(restored); err != nil || len(report.Replicas) != 3 {
			t.Fatalf("the backup holds %d replicas (%v), want 3", len(report.Replicas), err)
		}
	})
}

func TestAMigrationThatLostItsCopyToAFullDiskBlamesNobody(t *testing.T) {
	err := calledOff(2, afloat.StorageStatus{Authority: "flat", Evicted: "pebble"}, "pebble")
	if !errors.Is(err, afloat.ErrNoSpace) || strings.Contains(err.Error(), "someone") {
		t.Fatalf("got %v", err)
	}
}

func TestADamagedCacheIsFetchedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 4, 2, 3, "v1")
		f.stop(4)
		f.must(os.WriteFile(filepath.Join(f.file.Hosts[3].Data, "notes", cacheNote), []byte(`{"version": 99, "cluster": "test"}`), 0o600))
		f.must(f.start(4, "v1"))
		f.must(retry(f.ctx, forever, func() error { return f.agent(4).Ready(f.ctx) }))
		if dir := f.agent(4).Directory(); dir.Version == 99 || len(dir.Groups) != 2 {
			t.Fatalf("the directory is %+v", dir)
		}
	})
}

func TestMigratingAHostThatIsDownSaysWhatToDo(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v2")
		f.stop(2)
		f.mustFail(f.Migrate(f.ctx, 2, "pebble", "", nil), nil, "host 2", "start it if it is down, and run this again")
	})
}
