package store

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// scrubFully lets the scrub make two whole passes.
func (r *rig) scrubFully() {
	for passes := r.Status().ScrubPasses; r.Status().ScrubPasses < passes+2; r.drain() {
		r.pass(time.Hour)
	}
}

// The running host has all of these bytes in memory, and days in which to notice. After a kill, it has lost every replica.
func TestRotInWhatAStartReadsIsMendedByTheScrub(t *testing.T) {
	t.Run("the log of pebble", func(t *testing.T) {
		r := newRig(t, 1, "pebble")
		r.open()
		u := r.create(1, 3, 64)
		r.write(u)
		r.churnOthers()
		r.rot(r.current().Authority, u.Entries[1].Data)
		r.scrubFully()
		r.crash(false)
		r.open()
		r.check()
	})
	t.Run("STORE", func(t *testing.T) {
		r := started(t)
		r.must(r.disk.FlipBit("/data/STORE", 12))
		r.scrubFully()
		r.crash(false)
		r.open()
		r.check()
	})
}

// These groups have no entries, since their replicas would mend those.
func TestRotAnywhereInTheRecordsOfABackendIsMendedByTheScrub(t *testing.T) {
	for name, patterns := range map[string][]string{
		"flat":   {"index", "*.log"},
		"pebble": {"INSTANCE", "db/MANIFEST-*", "db/OPTIONS-*", "db/*.log", "db/*.sst"},
	} {
		for _, pattern := range patterns {
			t.Run(name+"/"+pattern, func(t *testing.T) {
				const places = 16
				for place := range places {
					r := newRig(t, 1, name)
					r.open()
					r.write(r.create(1, 0, 0), r.create(2, 0, 0))
					r.stopCleanly()
					r.open() // Pebble now has a table
					r.write(r.replace(1, 1, 0, 0))
					r.write(r.create(3, 0, 0))
					path := r.newestFile(filepath.Join(r.current().Authority.Dir("/data"), pattern))
					content, err := disk.ReadFile(r.disk, path)
					r.must(err)
					r.must(r.disk.FlipBit(path, int64(len(strings.TrimRight(string(content), "\x00"))*place/places)))
					r.scrubFully()
					r.crash(true)
					r.open()
					r.check()
				}
			})
		}
	}
}

func (r *rig) newestFile(pattern string) (path string) {
	list, err := r.disk.List(filepath.Dir(pattern))
	r.must(err)
	for _, info := range list {
		if ok, _ := filepath.Match(filepath.Base(pattern), info.Name); ok {
			path = filepath.Join(filepath.Dir(pattern), info.Name)
		}
	}
	return path
}

// waitingRenewer stands for a Renew whose write waits for room, as Pebble's flush does.
type waitingRenewer struct {
	backend.Backend
	began, room chan struct{}
}

func (w waitingRenewer) Renew() (bytes int, done bool, err error) {
	signal(w.began)
	<-w.room
	return 0, true, nil
}

// Deleting it may be what makes that room.
func TestADeadSnapshotIsDeletedWhileTheScrubWaitsForRoom(t *testing.T) {
	r, w := newRig(t, 1, "flat"), waitingRenewer{began: make(chan struct{}, 1), room: make(chan struct{})}
	defer close(w.room)
	open := r.options.Drivers[0].Open
	r.options.Drivers[0].Open = func(o backend.Options) (_ backend.Backend, err error) {
		w.Backend, err = open(o)
		return w, err
	}
	r.open()
	r.write(r.create(1, 3, 64))
	r.snapshot(1, 100)
	r.pass(time.Hour)
	r.run()
	<-w.began
	r.snapshot(1, 100)
	r.workUntil("one snapshot", func() bool {
		blobs, _ := w.Blobs()
		return len(blobs) == 1
	})
}
