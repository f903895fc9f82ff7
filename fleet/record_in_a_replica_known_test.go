//go:build known_failures

package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
)

// The registry stands for a replica that went back to ea7e7c7, took a snapshot of the directory without the field that it does not know, and came forward again.
// Hosts hand on the record all the same, but this replica's state differs from the others' until it is replaced.
func TestAReplicaOfTheDirectoryThatWasOnAnEarlierBuildGetsTheRecordOfRecoveriesBack(t *testing.T) {
	f := startRecovered(t, func(*testFleet) {})
	dir, err := f.Directory(f.ctx)
	f.must(err)
	stripped := *dir
	stripped.Recoveries = nil
	snapshot, err := json.Marshal(registry{Directory: &stripped})
	replica := &registry{publish: func(*Directory) {}}
	f.must(errors.Join(err, replica.Restore(afloat.Point{}, bytes.NewReader(snapshot)), replica.place(dir.Groups, nil)))
	if len(replica.Directory.Recoveries[1]) == 0 {
		t.Fatalf("the other replicas have the record %v, and this one has none", dir.Recoveries)
	}
}
