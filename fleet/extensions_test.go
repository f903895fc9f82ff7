package fleet

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestTheExtensionsOfALaterBuildOutlastCommandsSnapshotsAndCopies(t *testing.T) {
	r := &registry{Directory: &Directory{}, publish: func(*Directory) {}}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	run := func(command string) {
		t.Helper()
		_, err := parseHead(r.run([]byte(command)))
		must(err)
	}
	first, err := json.Marshal(command{Op: opFound, Directory: Cluster{Hosts: hostsIn(3, 3), Groups: 1}.draft().next()})
	must(err)
	run(string(first))
	run(`{"op": "take", "claim": {"driver": "later", "held": true, "extensions": {"mine": 7}}}`)
	run(`{"op": "extend", "epoch": 1, "driver": "later", "extensions": {"kept": {"a": [1]}, "gone": 1}}`)
	run(`{"op": "extend", "epoch": 1, "driver": "later", "extensions": {"gone": null}}`)
	run(`{"op": "take", "epoch": 1, "claim": {"driver": "today", "held": true}}`)
	run(`{"op": "beat", "epoch": 2, "driver": "today", "claim": {"held": true, "beat": 1}}`)
	run(`{"op": "policy", "epoch": 2, "driver": "today"}`)

	var snapshot bytes.Buffer
	must(r.Snapshot(afloat.Point{})(&snapshot))
	r = &registry{publish: r.publish}
	must(r.Restore(afloat.Point{}, &snapshot))
	copied, err := parseDirectory(newEdition(r.Directory, 1, func() *Directory { return r.Directory }).encoded(), r.Directory.Cluster)
	must(err)
	if got, _ := json.Marshal([]Extensions{copied.Extensions, r.Claim.Extensions}); string(got) != `[{"kept":{"a":[1]}},{"mine":7}]` {
		t.Errorf("the directory and the claim have the extensions %s", got)
	}
}
