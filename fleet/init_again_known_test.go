//go:build known_failures

package fleet

import "testing"

// The operator's cluster file is read-only, or a copy that has never seen the cluster. See journal/limits/impossible-init-again.md.
func TestInitFoundsNoSecondClusterThoughNothingWritableOutlivesTheVolumes(t *testing.T) {
	f := startFleet(t, 3, 1, 3, "v1")
	f.stop(1, 2, 3)
	for _, h := range f.file.Hosts {
		f.discard(h.ID)
		f.must(f.start(h.ID, "v1"))
	}
	if founded, _ := f.newClient(ClientOptions{}).Init(f.ctx); founded {
		t.Fatal("a second cluster was founded")
	}
}
