package store

import (
	"cmp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// withUnreadableEntryInPebble returns a running store whose flat mirror is attached and sound. In Pebble, the last entry of an idle group has rotted.
func withUnreadableEntryInPebble(t *testing.T) *rig {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale, r.options.TrustDisk = false, false
	r.open()
	idle := r.create(1, 3, 64)
	r.write(idle, r.create(2, 3, 20_000))
	r.migrate("pebble")
	r.idle()
	for path, content := range files(t, r.disk, r.current().Authority.Dir("/data")) {
		if at := strings.Index(content, string(idle.Entries[2].Data)); at >= 0 && strings.HasSuffix(path, ".blob") {
			r.must(r.disk.FlipBit(path, int64(at)))
		}
	}
	r.wantAttached(true)
	return r
}

// A damaged new backend is what the way back is for, and a supervisor starts the host again before any operator can act.
// The flat files hold every write that was acknowledged, before that start and after it.
func TestAStartOnADamagedAuthorityDoesNotCloseTheWayBack(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"killed while the mirror alone had a batch": func(r *rig) {
			u := r.extend(2, 1, 10)
			batch := backend.Batch{Sequence: r.sequence + 1, Updates: []backend.Update{u}}
			r.must(r.follower.put(batch, nil))
			r.crash(false)
		},
		"stopped cleanly, and rebooted": func(r *rig) {
			r.stopCleanly()
			r.reboot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withUnreadableEntryInPebble(t)
			end(r)
			if _, err := r.goBackOnACopy(r.wreckNow()); err != nil {
				t.Fatalf("the way back was closed before the start: %v", err)
			}
			if s, err := Open(r.options); err == nil { // it may refuse
				r.Store = s
				r.crash(false) // with no write taken
			}
			for _, program := range []Options{r.oldRelease(), r.toolWithClock()} {
				if err := Rollback(program, "flat"); err != nil {
					t.Errorf("the %s program can no longer go back: %.90s", program.Release, err)
				}
			}
		})
	}
}

// An operator who sees the damage asks for a verification. No peer has a sound copy, as in a group of one, or if every host's Pebble has the same fault.
func TestDamageInTheAuthorityDoesNotDetachASoundWayBack(t *testing.T) {
	r := withUnreadableEntryInPebble(t)
	r.must(r.Verify())
	for range 10 {
		r.write(r.extend(2, 1, 10))
		r.workAWhile()
		r.pass(repairPatience / 2)
	}
	r.write(r.extend(2, 1, 10))
	r.stopCleanly()
	for _, program := range []Options{r.oldRelease(), r.toolWithClock()} {
		if err := Rollback(program, "flat"); err != nil {
			t.Errorf("the %s program can no longer go back: %.90s", program.Release, err)
		}
	}
}

// rotInAuthority harms some bytes of a running store on twin, where no start of that would read them.
func (r *rig) rotInAuthority(data []byte) {
	_, _, err := r.authority.Backend.(backend.Renewer).Renew()
	r.must(err)
	r.rot(r.current().Authority, data)
}

func TestAHostGoesBackPastDamageInTheAuthorityWithEverything(t *testing.T) {
	t.Parallel()
	pieces := map[string]func(*rig) []byte{
		"an entry before the snapshot": func(r *rig) []byte { return r.entry(1, 3) },
		"the last entry":               func(r *rig) []byte { return r.entry(1, r.replica(1).Last) },
		"a snapshot that is not shared": func(r *rig) []byte {
			chunk, _ := r.model.Chunk(extentOf(r.replica(1)).blob(), 0)
			return chunk[:64]
		},
	}
	online := func(r *rig) {
		r.must(r.Migrate("flat", ""))
		r.workAWhile()
	}
	ways := map[string]func(*rig){
		"at once": online,
		"after a verification, which leaves the damage listed": func(r *rig) {
			r.must(r.Verify())
			if r.workAWhile(); r.Status().Stage != Verifying {
				r.t.Fatalf("it did not wait for a repair: %+v", r.Status())
			}
			r.pass(2 * repairPatience)
			if r.workAWhile(); r.Status().Damaged != 1 || r.Status().Stage != Following {
				r.t.Fatalf("%+v", r.Status())
			}
			r.wantAttached(true)
			online(r)
		},
		"after a power loss":          func(r *rig) { r.reboot(); r.open(); online(r) },
		"offline, after a power loss": func(r *rig) { r.reboot(); r.must(Rollback(r.toolWithClock(), "flat")); r.open() },
		"without a witness":           func(r *rig) { r.reboot(); r.loseWitness(); r.open(); online(r) },
		"offline, without a witness": func(r *rig) {
			r.reboot()
			r.loseWitness()
			r.must(Rollback(r.toolWithClock(), "flat"))
			r.open()
		},
	}
	for name, piece := range pieces {
		for way, goBack := range ways {
			t.Run(name+", "+way, func(t *testing.T) {
				r := newRig(t, 1)
				r.options.AllowStale, r.options.TrustDisk, r.options.ScrubInterval = false, true, -1
				r.open()
				r.write(r.create(1, 5, 64))
				r.snapshot(1, 5000)
				r.migrate("twin")
				r.write(r.extend(1, 5, 64))
				r.idle()
				r.rotInAuthority(piece(r))
				if goBack(r); r.Status().Authority != "flat" {
					t.Fatalf("%+v", r.Status())
				}
				r.check()
			})
		}
	}
}

// The mirror has the entries of a deposed leader, and the authority cannot read the last of those that replaced them.
func TestTermsTellWhereTheLogsDifferIfTheAuthorityCannotBeRead(t *testing.T) {
	r := newRig(t, 1)
	r.options.AllowStale, r.options.TrustDisk = false, true
	r.open()
	first := r.create(1, 5, 64)
	first.State.Terms = []backend.Position{{Index: 1, Term: first.State.Term}}
	r.write(first)
	r.migrate("twin")
	r.idle()
	r.detach()
	second := r.replace(1, 4, 2, 64)
	second.State.Terms = append(slices.Clone(first.State.Terms), backend.Position{Index: 4, Term: second.State.Term})
	r.write(second)
	r.rotInAuthority(second.Entries[1].Data)
	r.reboot()
	r.wantErr(Rollback(r.toolWithClock(), "flat"), ErrStale)
}

func TestAStartThatCannotGiveTheWayBackItsLastBatchLeavesThatOpen(t *testing.T) {
	r := newRig(t, 1)
	r.options.AllowStale = false
	r.open()
	r.write(r.create(1, 5, 64))
	r.migrate("twin")
	r.idle()
	unacknowledged := r.extend(1, 1, 64)
	r.must(applyAndSync(r.authority, backend.Batch{Sequence: r.sequence + 1, Updates: []backend.Update{unacknowledged}}))
	r.rotInAuthority(unacknowledged.Entries[0].Data)
	r.crash(false)
	for range 2 {
		_, err := Open(r.options)
		r.wantErr(err, backend.ErrDamaged)
	}
	r.goBackAlone()
	r.check()
}

// The flat files have that entry, and it is sound. No pass has read it, and the witness is gone, but its last note is not.
func TestAHostGoesBackPastADamagedEntryThatItsMirrorHasNotVerified(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.options.AllowStale = false
	u := r.extend(1, 3, 64)
	r.write(u)
	r.detach()
	r.write(r.create(2, 1, 10))
	r.rotInAuthority(u.Entries[1].Data)
	r.reboot()
	r.must(Rollback(r.toolWithClock(), "flat"))
	r.openAs(r.trusting())
	r.check()
}

func (r *rig) trusting() Options {
	o := r.oldRelease()
	o.TrustDisk = true
	return o
}

// The mirror has stored that very entry wrongly, and the power fails before it is read back.
func TestAnEntryThatWasNeverReadBackDoesNotStandInForADamagedOne(t *testing.T) {
	r, mirror := wayBackSpied(t, nil)
	r.options.AllowStale = false
	changeEntry(6, flipByte)(mirror)
	mirror.before = func(call string) error {
		if call != "Entries" {
			return nil
		}
		return cmp.Or(r.follower.Backend.(spy).Backend.Sync(), error(syscall.ENOMEM))
	}
	u := r.extend(1, 1, 64)
	r.write(u)
	r.rotInAuthority(u.Entries[0].Data)
	r.reboot()
	mirror.before, mirror.apply = nil, nil
	r.wantErr(Rollback(r.toolWithClock(), "flat"), ErrStale)
}

// withGarbledWayBack returns a store whose way back has stored entry 6 wrongly, under a good checksum. It read that back from its memory, as it was given.
func withGarbledWayBack(t *testing.T, name string) (*rig, backend.Entry) {
	r := newRig(t, 1)
	r.options.AllowStale, r.options.ScrubInterval = false, -1
	mirror := r.spyOn(name)
	r.open()
	r.write(r.create(1, 5, 64))
	if r.migrate("twin"); name == "twin" {
		r.migrate("flat")
	}
	r.idle()
	u := r.extend(1, 1, 64)
	changeEntry(6, flipByte)(mirror)
	mirror.read = func(_ backend.GroupID, entries []backend.Entry) { copy(entries, u.Entries) }
	r.write(u)
	mirror.read, mirror.apply = nil, nil
	r.wantAttached(true)
	return r, u.Entries[0]
}

func TestOneFailedReadOfTheAuthorityDoesNotSpareTheWayBackItsComparison(t *testing.T) {
	for _, name := range []string{"flat", "twin"} {
		t.Run(name, func(t *testing.T) {
			r, _ := withGarbledWayBack(t, name)
			failing := r.current().Authority.Dir("/data")
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind != disk.OpRead || failing == "" || !strings.HasPrefix(op.Path, failing) {
					return nil
				}
				failing = ""
				return syscall.EIO
			})
			r.must(r.Migrate(name, ""))
			if r.workAWhile(); failing != "" || r.Status().Authority == name {
				t.Fatalf("%+v", r.Status())
			}
			r.wantErr(r.Status().Err, ErrMismatch)
			r.check()
		})
	}
}

// Every read of the authority fails, but for less than lastingTime.
func TestAMomentOfFailedReadsDoesNotSpareTheWayBackItsComparison(t *testing.T) {
	r, _ := withGarbledWayBack(t, "flat")
	failing := r.current().Authority.Dir("/data")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, failing) {
			return syscall.EIO
		}
		return nil
	})
	r.must(r.Migrate("flat", ""))
	r.workAWhile()
	r.disk.SetFault(nil)
	if r.workAWhile(); r.Status().Authority == "flat" {
		t.Fatalf("it has switched to the wrong entry: %+v", r.Status())
	}
	r.wantErr(r.Status().Err, ErrMismatch)
}

// After a switch there and back, the way back is the new backend.
func TestANewBackendDoesNotStandInForADamagedEntryThatNoPassHasCompared(t *testing.T) {
	r, entry := withGarbledWayBack(t, "twin")
	r.rotInAuthority(entry.Data)
	r.must(r.Migrate("twin", ""))
	if r.workAWhile(); r.Status().Authority == "twin" {
		t.Fatalf("it has switched to the wrong entry: %+v", r.Status())
	}
}

func TestANewBackendStandsInForADamagedEntryThatAPassHasCompared(t *testing.T) {
	r := newRig(t, 1)
	r.options.AllowStale, r.options.ScrubInterval = false, -1
	r.open()
	r.write(r.create(1, 5, 64))
	r.snapshot(1, 100) // so that no sum of those entries is kept
	r.migrate("twin")
	r.migrate("flat")
	r.rotInAuthority(r.entry(1, 3))
	r.must(r.Migrate("twin", ""))
	if r.workAWhile(); r.Status().Authority != "twin" {
		t.Fatalf("%+v", r.Status())
	}
	r.check()
}

func TestAnOfflineSwitchToANewBackendComparesWhatNoPassHas(t *testing.T) {
	r, _ := withGarbledWayBack(t, "twin")
	r.write(r.extend(1, 1, 64)) // the last batch is held to its note anyway
	r.crash(false)
	r.wantErr(Rollback(r.toolWithClock(), "twin"), ErrMismatch)
	r.open()
	r.check()
}

func TestOneFailedReadOfTheAuthorityDoesNotSpareAnOfflineSwitchItsComparison(t *testing.T) {
	for failing, reads := 1, 1; failing <= reads; failing++ {
		r, _ := withGarbledWayBack(t, "twin")
		r.write(r.extend(1, 1, 64))
		authority := r.current().Authority.Dir("/data")
		r.crash(false)
		reads = 0
		r.disk.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, authority) {
				if reads++; reads == failing {
					return syscall.EIO
				}
			}
			return nil
		})
		if Rollback(r.toolWithClock(), "twin") == nil {
			t.Errorf("read %d of the authority has failed once, and it has switched to the wrong entry", failing)
		}
	}
}

func TestAnOfflineSwitchToANewBackendTakesUpNoGarbledEntryThoughTheAuthorityCannotBeRead(t *testing.T) {
	r, _ := withGarbledWayBack(t, "twin")
	r.write(r.extend(1, 1, 64))
	authority := r.current().Authority.Dir("/data")
	r.crash(false)
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, authority) {
			return syscall.EIO
		}
		return nil
	})
	if Rollback(r.toolWithClock(), "twin") == nil {
		t.Error("it has switched to the wrong entry")
	}
}

// The refusal leaves both backends as they were. With the flag, the entry is set aside and the flat files are kept.
func TestWhatANewBackendIsRefusedForIsNeitherLostNorTakenUpWithTheFlag(t *testing.T) {
	for name, harm := range map[string]func(*rig, backend.Entry){
		"an entry has rotted": func(r *rig, e backend.Entry) { r.rotInAuthority(e.Data); r.crash(false) },
		"the folder is gone": func(r *rig, _ backend.Entry) {
			r.stopCleanly()
			r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, entry := withGarbledWayBack(t, "twin")
			r.write(r.extend(1, 1, 64))
			harm(r, entry)
			r.wantErr(Rollback(r.toolWithClock(), "twin"), ErrStale)
			if report, _ := Inspect(r.tool()); report.Authority == "twin" {
				t.Fatal("the refusal has switched")
			}
			r.options.AllowStale = true
			r.must(Rollback(r.toolWithClock(), "twin"))
			r.open()
			if r.wantStanding(backend.Stale); r.Replicas()[0].Last >= entry.Index || !r.KeepsFormerAuthority() {
				t.Fatalf("it has %+v: %+v", r.Replicas(), r.Status())
			}
		})
	}
}

// Each of these is read back from memory as it was given, and is not of the last batch. The authority can be read.
func TestAnOfflineSwitchToANewBackendTakesUpNothingThatItHasStoredWrongly(t *testing.T) {
	for name, garble := range map[string]func(*backend.Update){
		"an entry": func(u *backend.Update) { flipByte(&u.Entries[0]) },
		"a term":   func(u *backend.Update) { u.Entries[0].Term-- },
		"a vote":   func(u *backend.Update) { u.State.Vote++ },
	} {
		for _, roles := range [][2]string{{"flat", "twin"}, {"twin", "third"}} {
			t.Run(name+", from "+roles[0], func(t *testing.T) {
				r := newRig(t, 1, "flat", "twin", "third")
				r.options.AllowStale, r.options.ScrubInterval = false, -1
				r.open()
				r.write(r.create(1, 5, 64))
				r.migrate(roles[0])
				r.mirrorOnly(roles[1])
				r.idle()
				u := r.replace(1, 6, 1, 64)
				r.write(u)
				state := *u.State
				wrong := backend.Update{Group: 1, Cut: 6, State: &state, Entries: slices.Clone(u.Entries)}
				garble(&wrong)
				r.must(r.follower.Apply(backend.Batch{Sequence: r.sequence, Updates: []backend.Update{wrong}}))
				r.write(r.create(2, 1, 10))
				r.wantAttached(true)
				r.crash(false)
				if err := Rollback(r.toolWithClock(), roles[1]); err != nil {
					r.wantErr(err, ErrMismatch)
				}
				r.open()
				r.check()
			})
		}
	}
}

func TestAHostLeavesAnAuthorityThatIsGoneForAnOlderBackendOrOneThatAPassHasCompared(t *testing.T) {
	for name, c := range map[string]struct {
		from, to string
		compared bool
	}{"older": {"third", "twin", false}, "compared": {"flat", "twin", true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "flat", "twin", "third")
			r.options.AllowStale = false
			r.open()
			r.write(r.create(1, 5, 64))
			r.migrate(c.to)
			r.migrate(c.from)
			if r.write(r.extend(1, 1, 64)); c.compared {
				r.idle()
			}
			r.crash(false)
			r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
			r.must(Rollback(r.toolWithClock(), c.to))
			r.open()
			r.check()
		})
	}
}

// Each group has an entry that no pass has compared, and the authority's disk answers no read.
func TestAWayBackWaitsOnlyOnceForAFailingDiskHoweverManyGroupsItHas(t *testing.T) {
	const groups = 30
	r := newRig(t, 1)
	r.options.AllowStale, r.options.ScrubInterval = false, -1
	r.open()
	for g := range backend.GroupID(groups) {
		r.write(r.create(g+1, 5, 64))
	}
	r.migrate("twin")
	r.idle()
	for g := range backend.GroupID(groups) {
		r.write(r.extend(g+1, 1, 64))
	}
	failing := r.current().Authority.Dir("/data")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, failing) {
			return syscall.EIO
		}
		return nil
	})
	r.must(r.Migrate("flat", ""))
	for waits := 0; r.Status().Authority != "flat"; waits++ {
		if waits == 5 {
			t.Fatalf("it has not switched after %v: %+v", 5*lastingTime, r.Status())
		}
		r.pass(lastingTime)
		for range 100 {
			r.Work()
		}
	}
	r.check()
}

// The damage of one group has lasted, and the read of another's entry fails only once.
func TestAnotherGroupsDamageDoesNotLetOneFailedReadSpareTheWayBackItsComparison(t *testing.T) {
	r := newRig(t, 1)
	r.options.AllowStale, r.options.ScrubInterval = false, -1
	mirror, authority := r.spyOn("flat"), r.spyOn("twin")
	r.open()
	r.write(r.create(1, 5, 64), r.create(2, 3, 64))
	r.migrate("twin")
	r.idle()
	r.rot(r.current().Authority, r.entry(2, 2))
	if _, err := r.authority.Entries(2, 2, 2, 1); err == nil {
		t.Fatal("the entry can be read")
	}
	r.workUntil("the damage", func() bool { return len(r.Damage()) > 0 })
	u := r.extend(1, 1, 64)
	changeEntry(6, flipByte)(mirror)
	mirror.read = func(_ backend.GroupID, entries []backend.Entry) { copy(entries, u.Entries) }
	r.write(u)
	mirror.read, mirror.apply = nil, nil
	authority.before = func(call string) error {
		if call != "Entries" {
			return nil
		}
		authority.before = nil
		return syscall.EIO
	}
	r.must(r.Migrate("flat", ""))
	if r.workAWhile(); authority.before != nil || r.Status().Authority == "flat" {
		t.Fatalf("%+v", r.Status())
	}
	r.wantErr(r.Status().Err, ErrMismatch)
}

// An application lists Pebble first to have its new stores made on that. Its old ones still began on flat files.
func TestFlatFilesAreTheOldestBackendWhereverAReleaseListsThem(t *testing.T) {
	flatLast := func(r *rig) Options {
		o := r.toolWithClock()
		o.Drivers = drivers("twin", "flat")
		return o
	}
	t.Run("the way back to them needs no authority", func(t *testing.T) {
		r, _ := wayBackSpied(t, nil)
		r.options.AllowStale = false
		r.write(r.extend(1, 1, 64))
		r.crash(false)
		r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
		r.must(Rollback(flatLast(r), "flat"))
		r.open()
		r.check()
	})
	t.Run("a switch from them is compared", func(t *testing.T) {
		r, _ := withGarbledWayBack(t, "twin")
		r.write(r.extend(1, 1, 64))
		r.crash(false)
		r.wantErr(Rollback(flatLast(r), "twin"), ErrMismatch)
	})
}

// An application lists the newer backend first to have its new stores made on that. Only the offline tool knows flat files for the oldest.
func TestANewBackendThatIsListedFirstDoesNotStandInForADamagedEntryThatNoPassHasCompared(t *testing.T) {
	r, entry := withGarbledWayBack(t, "twin")
	r.Store.options.Drivers = drivers("twin", "flat")
	r.rotInAuthority(entry.Data)
	r.must(r.Migrate("twin", ""))
	if r.workAWhile(); r.Status().Authority == "twin" {
		t.Fatalf("it has switched to the wrong entry: %+v", r.Status())
	}
}
