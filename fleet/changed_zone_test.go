package fleet

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostChangesItsAddressesAndZoneAndChangesThemBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 2, 3)
		f.secure()
		verify := f.up("v1").write()
		for _, h := range []Host{f.describe(5, "elsewhere"), f.file.Hosts[4]} {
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
