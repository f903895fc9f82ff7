//go:build known_failures

package fleet

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
)

// No rollout is open, as when an operator migrates a host by hand. A store keeps a witness only for a way back to its host's first backend.
func TestTheBackendForNewStoresDoesNotCostAnOldStoreItsWitnessOutsideARollout(t *testing.T) {
	f := newFleet(t, 1, 1, 1)
	f.file.Backend = "pebble"
	config := f.config(1, "v2")
	config.Cluster, config.Listen = f.file.Name, f.file.Hosts[0].Raft
	host, err := afloat.Start(config)
	f.must(err)
	f.must(errors.Join(host.Storage().SaveNote(cacheNote, nil), host.Close()))
	a := &Agent{options: Options{Cluster: f.file, Self: f.file.Hosts[0]}, config: config, log: config.Logger}
	f.must(a.locate(f.file.outline()))
	if first := a.config.Release.Backends[0].Name; first != "flat" {
		t.Errorf("a store on flat would keep its way back to %s", first)
	}
}
