package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

var lostThree = []afloat.HostID{1, 2, 3}

// startWithoutThree returns a fleet of five that has lost hosts 1 to 3, has recovered all its groups, and has retired those hosts.
// They have kept their disks and their marks, so they are a quorum of every group as it was.
func startWithoutThree(t *testing.T, secure bool) *testFleet {
	t.Helper()
	f := newFleet(t, 5, 1, 5)
	if secure {
		f.secure()
	}
	f.up("v1").awaitHealth()
	f.stop(lostThree...)
	for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
		f.must(f.Recover(f.ctx, f.planRecovery(group, lostThree...)))
	}
	f.mustFail(f.Repair(f.ctx, Relocation{Lost: lostThree, Dead: lostThree}, nil), nil, "no running host is left")
	for _, id := range lostThree {
		f.awaitRetired(id, 4, 5)
	}
	return f
}

func TestRetiredHostsThatReturnTogetherDoNotStart(t *testing.T) {
	for name, secure := range map[string]bool{"with certificates": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startWithoutThree(t, secure)
				for _, id := range lostThree {
					f.mustFail(f.start(id, "v1"), ErrRetired)
				}
				f.stop(4, 5) // they have heard it once, and need nobody to say it again
				for _, id := range lostThree {
					f.mustFail(f.start(id, "v1"), ErrRetired)
				}
			})
		})
	}
}

// They reach nobody when they start, so they serve. Then host 4 is back, but only its peer port can be reached.
func TestRetiredHostsThatServeStopWhenAPeerRefusesThem(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutThree(t, true)
		f.stop(4, 5)
		for _, id := range lostThree {
			f.must(f.start(id, "v1"))
		}
		_, err := f.count(1)
		f.must(err)
		elsewhere, err := testenv.Listen(f.ip + ":0")
		f.must(err)
		f.options[4] = Options{Cluster: f.file, Listener: elsewhere}
		f.must(f.start(4, "v1"))
		for _, id := range lostThree {
			select {
			case <-f.agent(id).Done():
				f.mustFail(f.agent(id).Err(), ErrRetired, "host 4 says so")
			case <-f.ctx.Done():
				t.Fatalf("host %d runs on", id)
			}
		}
		f.stop(1, 2, 3, 4)
		f.mustFail(f.start(1, "v1"), ErrRetired)
	})
}

// Host 3 was down when host 2 was retired, so only the others can tell it whom to believe.
func TestARetiredHostCannotStopASoundOneBySayingThatItIsRetired(t *testing.T) {
	for name, lie := range map[string]func(forged *Directory) (any, error){
		"by a refusal": func(*Directory) (any, error) { return nil, retiredError(3) },
		"by a directory that retires everyone else": func(forged *Directory) (any, error) {
			forged.Retired = []afloat.HostID{1, 3, 4, 5}
			return forged, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startWithRetired(t)
				said, err := lie(f.forge())
				f.impersonate(2, func(*http.Request) (any, error) { return said, err })

				// Alone with the liar it cannot know better. That must not outlast the return of the others.
				f.stop(1, 4, 5)
				f.mustFail(f.start(3, "v1"), ErrRetired, "host 2 says so")
				f.must(errors.Join(f.start(1, "v1"), f.start(4, "v1"), f.start(5, "v1"), f.start(3, "v1")))
				f.awaitRetired(2, 3)

				if _, err := f.agent(3).reconsider(answer{by: 2, err: ErrRetired}); err != nil || f.agent(3).Err() != nil {
					t.Fatalf("host 3 has stopped: %v", err)
				}
				f.stop(1, 3, 4, 5)
				f.must(f.start(3, "v1"))
			})
		})
	}
}

func TestAHostStartsThoughAllThatItAsksAreSilent(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts[1:] {
			silent, err := testenv.Listen(h.Admin)
			f.must(err)
			t.Cleanup(func() { _ = silent.Close() })
		}
		began := time.Now()
		if f.must(f.start(1, "v1")); time.Since(began) > longPoll || f.agent(1).Directory() == nil {
			t.Fatalf("it took %v, and has the directory %v", time.Since(began), f.agent(1).Directory())
		}
	})
}

// rehearseInPlaceOf3 stops a fleet of three, and follows the runbook on a backup of host 3, at that host's address.
// Host 3's own disk is gone.
func (f *testFleet) rehearseInPlaceOf3(cluster afloat.ClusterID) {
	f.t.Helper()
	var backup bytes.Buffer
	f.must(f.agent(3).Host().Storage().BackupWith(&backup, []afloat.GroupID{DirectoryGroup}))
	f.stop(1, 2, 3)
	f.discard(3)
	c := f.config(3, "v1")
	c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
	f.must(errors.Join(afloat.ImportStoreInto(cluster, c, "", &backup), f.start(3, "v1")))
	f.Client = f.newClient(ClientOptions{})
	f.accept(3)
	dead := []afloat.HostID{1, 2}
	for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
		f.must(f.Recover(f.ctx, f.planRecovery(group, dead...)))
	}
	f.mustFail(f.Repair(f.ctx, Relocation{Lost: dead, Dead: dead}, nil), nil, "no running host is left")
	f.awaitRetired(1, 3)
	f.awaitRetired(2, 3)
}

// The host that said so never takes its word back, and the fleet that could retire it is stopped. So the refusal must say how to go on.
func TestHostsThatARehearsalHasRetiredSayHowTheyAreStartedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.rehearseInPlaceOf3(f.awaitHealth().ClusterID)
		for _, id := range []afloat.HostID{1, 2} {
			f.mustFail(f.start(id, "v1"), ErrRetired, "host 3 says so")
		}
		f.stop(3)
		for _, id := range []afloat.HostID{1, 2} {
			f.mustFail(f.start(id, "v1"), ErrRetired, "rehearsal", "delete notes/retired")
			f.must(errors.Join(os.Remove(filepath.Join(f.config(id, "v1").Dir, "notes", "retired")), f.start(id, "v1")))
		}
		f.write()()
	})
}

// One address shows each cluster, so only a quorum can break the tie.
func TestANewHostWithCertificatesThatIsPointedAtAStrayStoreTooJoinsTheClusterThatHasAQuorum(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.must(f.secure().Issue(HostCerts(f.file.Certs, 4), certs.Request{Role: certs.Host, Host: 4}))
		f.up("v1").awaitHealth()
		f.stop(1, 2, 3)
		leftover := filepath.Join(f.root, "leftover")
		f.must(os.Rename(f.file.Hosts[1].Data, leftover))
		for _, h := range f.file.Hosts {
			f.discard(h.ID)
		}
		ours := f.up("v1").awaitHealth().ClusterID
		f.stop(2)
		f.discard(2)
		f.must(errors.Join(os.Rename(leftover, f.file.Hosts[1].Data), f.start(2, "v1")))

		join := []string{f.file.Hosts[1].Admin, f.file.Hosts[2].Admin}
		f.options[4] = Options{Cluster: Cluster{Name: f.file.Name, Certs: f.file.Certs}, Join: join, Self: f.describe(4, "a")}
		f.must(f.start(4, "v1"))
		f.must(retry(f.ctx, 20*time.Second, func() error {
			if got := f.agent(4).Host().ClusterID(); got != ours {
				return fmt.Errorf("host 4 is of cluster %s, and not of %s", got, ours)
			}
			return nil
		}))
	})
}
