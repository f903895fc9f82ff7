package fleet

import (
	"fmt"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// awaitFilesAddresses waits until every host's copy of the directory describes the hosts as the cluster file does.
func (f *testFleet) awaitFilesAddresses() {
	f.t.Helper()
	f.must(retry(f.ctx, forever, func() error {
		for _, h := range f.file.Hosts {
			if hosts := f.agent(h.ID).edition.Load().dir.Hosts; f.agent(h.ID).Waiting() != nil || !slices.Equal(hosts, f.file.outline().Hosts) {
				return fmt.Errorf("host %d has %v", h.ID, hosts)
			}
		}
		return nil
	}))
}

func TestAHostChangesItsAddressesAndChangesThemBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 2, 3)
		f.secure()
		verify := f.up("v1").write()
		for _, h := range []Host{f.describe(5, f.file.Hosts[4].Zone), f.file.Hosts[4]} {
			f.stop(5)
			f.file.Hosts = slices.Replace(slices.Clone(f.file.Hosts), 4, 5, h) // The other hosts, and the operator, keep the file that they had.
			f.must(f.start(5, "v1"))
			f.awaitFilesAddresses()
			if st := f.awaitHealth(); st.Hosts[4].Zone != h.Zone {
				t.Errorf("status has host 5 in zone %q", st.Hosts[4].Zone)
			}
			f.must(f.Transfer(f.ctx, 2, 5)) // The log makes new versions, which know nothing of the announcement.
			f.must(f.Transfer(f.ctx, 2, 4))
			f.awaitFilesAddresses()
		}
		verify()
	})
}

func TestEveryHostChangesItsAddressesAtOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 2, 3, "v1")
		verify := f.write()
		f.stop(1, 2, 3, 4, 5, 6)
		f.wipe(6)
		var moved []Host
		for _, h := range f.file.Hosts {
			moved = append(moved, f.describe(h.ID, h.Zone))
		}
		f.file.Hosts = moved
		for _, h := range slices.Backward(moved) {
			f.must(f.start(h.ID, "v1"))
		}
		f.awaitFilesAddresses()
		f.Client = f.newClient(ClientOptions{})
		f.awaitHealth()
		verify()
	})
}

func TestAProcessWithARunningHostsIDDoesNotTakeItsPlace(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		config := f.config(9, "v1")
		config.ID = 3
		_, err := Start(config, Options{Join: []string{f.file.Hosts[0].Admin}, Self: f.describe(3, "c")})
		f.mustFail(err, ErrRefused, "host 3 is running at "+f.file.Hosts[2].Admin)
		f.awaitFilesAddresses()
	})
}
