//go:build known_failures

package store

import (
	"testing"
)

// The write is only in Pebble. That matters if the new program, which could bring the mirror up to date, does not run.
func TestTheOldProgramGoesBackWithAWriteThatADetachedMirrorLacks(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale = false
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.detach()
	r.write(r.extend(1, 1, 10))
	r.crash(false)
	if err := Rollback(r.oldRelease(), "flat"); err != nil {
		t.Fatalf("%.120s", err)
	}
	r.openAs(r.oldRelease())
	r.check()
}
