package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

func changeState(g backend.GroupID, change func(*backend.State)) func(*hooks) {
	return changeUpdate(g, func(u *backend.Update) {
		if u.State != nil {
			u.State = new(*u.State)
			change(u.State)
		}
	})
}

func changeEntry(index uint64, change func(*backend.Entry)) func(*hooks) {
	return changeUpdate(1, func(u *backend.Update) {
		u.Entries = slices.Clone(u.Entries)
		if i := slices.IndexFunc(u.Entries, func(e backend.Entry) bool { return e.Index == index }); i >= 0 {
			change(&u.Entries[i])
		}
	})
}

func changeUpdate(g backend.GroupID, change func(*backend.Update)) func(*hooks) {
	return func(h *hooks) {
		h.apply = func(b *backend.Batch) {
			for i := range b.Updates {
				if b.Updates[i].Group == g {
					change(&b.Updates[i])
				}
			}
		}
	}
}

// changeOnRead has an entry of group 1 come back wrong, although it was right when it was written.
func (h *hooks) changeOnRead(index uint64) {
	h.read = func(g backend.GroupID, entries []backend.Entry) {
		if i := slices.IndexFunc(entries, func(e backend.Entry) bool { return e.Index == index }); g == 1 && i >= 0 {
			flipByte(&entries[i])
		}
	}
}

func flipByte(e *backend.Entry) {
	e.Data = bytes.Clone(e.Data)
	e.Data[0]++
}

func TestARangeThatWasReplacedAfterItWasCopiedIsNotJudgedByItsOldDigest(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 9, 10))
	r.must(r.Migrate("twin", ""))
	r.workUntil("the copy", func() bool { return r.Status().CopiedBytes > 0 })
	r.write(r.replace(1, 5, 5, 10))
	r.reach(Following)
	r.check()
}

// The mirror stores each of these faults with a good checksum of its own.
func TestOneDifferenceInTheMirrorBlocksTheSwitch(t *testing.T) {
	for _, tc := range []struct {
		name, want string
		plant      func(*hooks)
	}{
		{"entry byte", "group 1, entries 1024 to 1100", changeEntry(1050, flipByte)},
		{"entry term", "group 1, entries 1 to 1023", changeEntry(7, func(e *backend.Entry) { e.Term++ })},
		{"entry kind", "group 1, entries 1 to 1023", changeEntry(7, func(e *backend.Entry) { e.Kind++ })},
		{"entry level", "group 1, entries 1 to 1023", changeEntry(7, func(e *backend.Entry) { e.Level.App++ })},
		{"vote", "group 1, term and vote", changeState(1, func(s *backend.State) { s.Vote++ })},
		{"standing", "group 1, standing", changeState(1, func(s *backend.State) { s.Standing = backend.Stale })},
		{"learner flag", "group 1, membership", changeState(1, func(s *backend.State) {
			s.Snapshot.Members = slices.Clone(s.Snapshot.Members)
			s.Snapshot.Members[1].Role = backend.Voter
		})},
		{"tombstone", "group 2, tombstone", changeState(2, func(s *backend.State) { s.Removed++ })},
		{"lost tombstone", "group 2, which the mirror lacks", changeUpdate(2, func(u *backend.Update) { u.State, u.Erase = nil, true })},
		{"extra group", "group 9, which only the mirror has", func(h *hooks) {
			h.apply = func(b *backend.Batch) {
				b.Updates = append(b.Updates, backend.Update{Group: 9, State: &backend.State{Group: 9}})
			}
		}},
		{"snapshot byte", "group 1, snapshot bytes 0 to 99", func(h *hooks) {
			h.chunk = func(b []byte) []byte { b[50]++; return b }
		}},
		{"failed read", "group 1, entries 1024 to 1100 cannot be read", func(h *hooks) {
			h.before = func(call string) error { return map[string]error{"Entries": syscall.EIO}[call] }
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			r := newRig(t, 1)
			mirror := r.spyOn("twin")
			r.open()
			r.write(r.create(1, 1100, 4), backend.Update{Group: 2, State: &backend.State{Group: 2, Removed: 5}})
			r.snapshot(1, 100)
			tc.plant(mirror)
			r.must(r.Migrate("twin", ""))
			r.wantMismatch("flat", tc.want)

			// Neither time, a restart nor asking again makes it go away.
			mirror.apply, mirror.chunk, mirror.before = nil, nil, nil
			r.pass(lastRetry)
			r.crash(true)
			r.open()
			r.wantErr(r.Migrate("twin", ""), ErrMismatch)
			r.wantMismatch("flat", tc.want)

			r.must(r.Abort())
			r.migrate("twin")
			r.check()
		})
	}
}

func (r *rig) wantMismatch(authority, where string) {
	r.t.Helper()
	r.drain()
	status := r.Status()
	if status.Authority != authority || status.Stage != Failed || !strings.Contains(status.Mismatch, where) {
		r.t.Fatalf("want a mismatch in %q, got %+v", where, status)
	}
	r.wantErr(status.Err, ErrMismatch)
	r.check()
}

func TestADifferenceInTheLastWriteBeforeTheSwitchBlocksIt(t *testing.T) {
	for want, plant := range map[string]func(*hooks){
		"entries 5 to 6": changeEntry(5, flipByte),
		"term and vote":  changeState(1, func(s *backend.State) { s.Vote++ }),
		"entries 5 to": func(h *hooks) { // which passes the read-back, and is wrong from the next sync on
			h.before = func(call string) error {
				if call == "Sync" {
					h.changeOnRead(5)
				}
				return nil
			}
		},
	} {
		r := newRig(t, 1)
		mirror := r.spyOn("twin")
		r.open()
		r.write(r.create(1, 5, 10))
		mirror.before = func(call string) error {
			if call == "Entries" && r.mirror.phase == verifying { // the last pass is reading: only the hold will see this write
				mirror.before = nil
				plant(mirror)
				r.write(r.replace(1, 5, 2, 10))
			}
			return nil
		}
		r.must(r.Migrate("twin", ""))
		r.wantMismatch("flat", want)
	}
}

func TestVerificationGoesOnAfterTheSwitchAndRepeatsWhatWasReplaced(t *testing.T) {
	r := newRig(t, 1)
	old := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 9, 10))
	r.migrate("twin")
	r.idle()
	r.write(r.replace(1, 3, 3, 10))
	old.changeOnRead(4)
	r.pass(verifyInterval)
	r.wantMismatch("twin", "entries 3 to 5")
}

func TestTheMirrorIsReopenedBeforeItIsVerified(t *testing.T) {
	r := newRig(t, 1)
	mirror := r.spyOn("twin")
	r.open()
	r.write(r.create(1, 9, 10))
	mirror.before = func(call string) error {
		if call == "Entries" && mirror.opens.Load() < 2 && (r.mirror.phase == verifying || r.Status().VerifiedBytes > 0) {
			t.Error("the mirror was verified through the instance that it was written through")
		}
		return nil
	}
	r.migrate("twin")
}

func TestAMirrorThatMayAnswerFromMemoryIsReopenedAndReadAgainBeforeEachSwitch(t *testing.T) {
	r := newRig(t, 1)
	r.options.Drivers[0].ReadsFromFiles = false
	mirror := r.spyOn("flat")
	r.open()
	u := r.create(1, 9, 10)
	r.write(u)
	for range 2 {
		r.migrate("twin")
		r.idle()
		opens, before := mirror.opens.Load(), r.Status().VerifiedBytes
		r.migrate("flat")
		if read := r.Status().VerifiedBytes - before; mirror.opens.Load() == opens || read != int64(entryBytes(u.Entries)) {
			t.Fatalf("it was opened %d times, and %d bytes were read", mirror.opens.Load()-opens, read)
		}
	}
}

// rot flips a bit of the bytes wherever they lie in a backend's files.
func (r *rig) rot(p record.Place, data []byte) {
	r.t.Helper()
	found := false
	for path, content := range files(r.t, r.disk, p.Dir("/data")) {
		if at := strings.Index(content, string(data)); at >= 0 {
			if err := r.disk.FlipBit(path, int64(at)); !errors.Is(err, fs.ErrNotExist) { // a running Pebble deletes files in the background
				r.must(err)
				found = true
			}
		}
	}
	if !found {
		r.t.Fatal("the bytes are not on the disk")
	}
}

func TestABitThatRotsAfterVerificationIsFound(t *testing.T) {
	back := func(r *rig) { r.must(r.Migrate("flat", "")) }
	for _, tc := range []struct {
		name           string
		readsFromFiles bool
		look           func(*rig)
	}{
		{"by Verify", true, func(r *rig) { r.must(r.Verify()) }},
		{"before a switch to a backend that may answer from memory", false, back},
		{"before such a switch after a restart", false, func(r *rig) { r.stopCleanly(); r.open(); back(r) }},
	} {
		t.Run(tc.name, func(t *testing.T) {
			r := newRig(t, 1)
			r.options.Drivers[0].ReadsFromFiles = tc.readsFromFiles
			r.open()
			u := r.create(1, 50, 64)
			r.write(u)
			r.churnOthers()
			r.migrate("twin")
			r.idle() // or the reading that follows a switch would find it
			r.rot(r.current().Mirror, u.Entries[9].Data)
			tc.look(r)
			r.wantMismatch("twin", "")
		})
	}
}

// churnOthers buries group 1's entries under later syncs, so that harm to them is no torn tail.
func (r *rig) churnOthers() {
	for range 3 {
		r.write(r.create(2, 10, 4<<10))
	}
}

func TestAVoteChangedWhileTheStoreWasStoppedBlocksTheSwitch(t *testing.T) {
	r := started(t)
	r.write(r.create(1, 1, 1))
	r.migrate("twin")
	r.stopCleanly()
	p := r.current().Mirror
	b, err := r.options.Drivers[0].Open(backend.Options{Dir: p.Dir("/data"), Instance: p.Instance, FS: r.disk, Bulk: r.disk})
	r.must(err)
	state := r.replica(1).State
	state.Vote++
	r.must(b.Apply(backend.Batch{Sequence: b.Sequence(), Updates: []backend.Update{{Group: 1, State: &state}}}))
	r.must(b.Sync())
	r.must(b.Close())

	_, err = VerifyOffline(r.options)
	r.wantErr(err, ErrMismatch)
	r.open()
	r.wantErr(r.Migrate("flat", ""), ErrMismatch)
	r.wantMismatch("twin", "group 1, term and vote")
}

func TestVerifyCountsOnlyAPassThatBeganAfterIt(t *testing.T) {
	r := newRig(t, 1)
	mirror := r.spyOn("twin")
	r.open()
	r.wantErr(r.Verify(), ErrNoMirror)
	u := r.create(1, 9, 10)
	r.write(u)
	mirror.before = func(call string) error {
		if call == "Entries" && r.mirror.phase == verifying {
			mirror.before = nil
			r.must(r.Verify())
		}
		return nil
	}
	r.must(r.Migrate("twin", ""))
	r.workUntil("a pass", func() bool { return r.Status().VerifyPasses > 0 })
	if got := r.Status().VerifiedBytes; got != 2*int64(entryBytes(u.Entries)) {
		t.Fatalf("a pass was counted after %d bytes", got)
	}
}

func TestLastAgreedFindsEveryFork(t *testing.T) {
	for last := uint64(3); last < 40; last++ {
		for fork := uint64(3); fork <= last; fork++ {
			got, _ := lastAgreed(3, last, func(index uint64) (bool, error) {
				if index <= 3 || index > last {
					t.Fatalf("asked for entry %d of (3, %d]", index, last)
				}
				return index <= fork, nil
			})
			if got != fork {
				t.Fatalf("got %d for a fork after %d of %d", got, fork, last)
			}
		}
	}
}

// Entries that the writer gave to the mirror have no digest, and those that were copied after them have.
func TestEntriesBeforeTheFirstDigestAreVerifiedToo(t *testing.T) {
	r := newRig(t, 1)
	r.options.StepBytes = 1 << 20
	mirror := r.spyOn("twin")
	r.open()
	r.write(r.create(1, 1100, 4))
	r.must(r.Migrate("twin", ""))
	r.workUntil("the copy", func() bool { return r.Status().CopiedBytes > 0 })
	r.must(r.mirror.sync())
	mirror.changeOnRead(7)
	c := r.mirror.shadows[1]
	c.digests = c.digests[1:]
	r.wantErr(r.mirror.verifyEntries(c, 1, 1100), ErrMismatch)
}

func TestAMirrorWhoseLogIsLongerDiffers(t *testing.T) {
	if err := compareRecords([]backend.Replica{{Last: 5}}, []backend.Replica{{Last: 6}}); !errors.Is(err, ErrMismatch) {
		t.Fatalf("the comparison gives %v", err)
	}
}
