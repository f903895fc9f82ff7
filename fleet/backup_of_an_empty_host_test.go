package fleet

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// `afloat storage backup` replaces its file whenever Backup returns nil. The hosts here have lost their disks, so that file is the only copy.
func TestABackupOfAHostThatHasLostItsGroupsIsNotCalledWhole(t *testing.T) {
	for name, lost := range map[string][]afloat.HostID{"a majority of the disks": {2, 3}, "every disk": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 4, 3, "v1")
				f.write()()
				f.awaitHealth()
				var good, empty bytes.Buffer
				f.must(f.Backup(f.ctx, 3, &good))
				f.stop(lost...)
				for _, id := range lost {
					f.wipe(id)
					f.must(f.start(id, "v1"))
				}
				time.Sleep(3 * time.Second) // a survivor's candidates give host 3 replicas, with nothing in them
				if err := f.Backup(f.ctx, 3, &empty); err == nil {
					t.Fatalf("host 3 has none of its groups' data, and its backup succeeds, with %d bytes in place of %d", empty.Len(), good.Len())
				}
			})
		})
	}
}

// The directory says which groups the host should hold, so nobody need have accepted its store.
func TestAHostThatHasBeenRefilledIsBackedUpWhole(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 4, 3, "v1")
		f.stop(3)
		f.wipe(3)
		f.must(f.start(3, "v1"))
		f.must(retry(f.ctx, forever, func() error {
			if err := f.Backup(f.ctx, 3, io.Discard); err != nil {
				return errAgain
			}
			return nil
		}))
		if held, err := f.agent(3).Host().Groups(f.ctx); len(held) != 5 {
			t.Fatalf("the backup has succeeded, and the host holds %d of its 5 replicas (%v)", len(held), err)
		}
	})
}

// The host's copy of the directory may be as old as its disk.
func TestABackupIsPartialWhileTheDirectoryCannotConfirmTheHostsGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.join(4, "d", "v1")
		f.must(retry(f.ctx, forever, func() error { return f.agent(4).Ready(f.ctx) }))
		f.must(f.Backup(f.ctx, 4, io.Discard)) // a spare should hold nothing
		f.stop(1, 2, 3)
		f.mustFail(f.Backup(f.ctx, 4, io.Discard), afloat.ErrPartialBackup, "the directory has not confirmed")
	})
}

// A proxy may drop the trailer that calls one partial.
func TestABackupIsPartialUnlessItsHostSaysThatItIsWhole(t *testing.T) {
	earlier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Trailer", partialTrailer)
		io.WriteString(w, "what the host has")
	}))
	defer earlier.Close()
	cluster := Cluster{Hosts: hostsIn(3, 3), Groups: 1}
	cluster.Hosts[0].Admin = earlier.Listener.Addr().String()
	c, err := NewClient(cluster, ClientOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var backup bytes.Buffer
	if mustFail(t, c.Backup(t.Context(), 1, &backup), afloat.ErrPartialBackup, "has not confirmed"); backup.String() != "what the host has" {
		t.Errorf("the backup holds %q", &backup)
	}
}
