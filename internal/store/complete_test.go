package store

import (
	"errors"
	"maps"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// onBoth returns a store that serves from one backend, and has been on the other. Both have a snapshot, and entries in all kinds of file.
func onBoth(t *testing.T, authority, mirror string) *rig {
	r := newRig(t, 1, mirror, authority).shareBlobs(true)
	if authority == "bolt" || mirror == "bolt" {
		r.options.Dir, r.options.FS = t.TempDir(), nil
	}
	r.open()
	r.write(r.create(1, 10, 100))
	r.snapshot(1, 5000)
	r.write(r.extend(1, 10, 100))
	r.migrate(authority)
	r.write(r.create(2, 10, 100))
	r.idle()
	r.write(r.extend(2, 10, 100))
	r.write(r.extend(2, 1, 100))
	return r
}

// fileOf returns the last of an instance's files whose path, from its folder on, has a word in it.
func (r *rig) fileOf(p record.Place, word string) string {
	r.t.Helper()
	dir := p.Dir(r.options.Dir)
	all := files(r.t, r.Store.options.FS, dir)
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		if strings.Contains(path[len(dir):], word) && (all[path] != "" || strings.Contains(word, "marker")) {
			return path
		}
	}
	r.t.Fatalf("%s has no %s", dir, word)
	return ""
}

func (r *rig) lose(p record.Place, word string) {
	r.t.Helper()
	r.must(r.Store.options.FS.Remove(r.fileOf(p, word)))
}

var goroutineAtRest = regexp.MustCompile(`^goroutine \d+ \[(select|chan |sleep|sync\.Cond|sync\.WaitGroup)`)

// loseTable removes the oldest table, once Pebble's own goroutines rest. The newest may be one that a compaction is writing, or will soon replace.
func (r *rig) loseTable(p record.Place, word string) {
	r.t.Helper()
	busy := func(stack string) bool {
		return strings.Contains(stack, "pebble") && !strings.Contains(stack, "testing.tRunner") && !goroutineAtRest.MatchString(stack)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		var stacks strings.Builder
		r.must(pprof.Lookup("goroutine").WriteTo(&stacks, 2))
		if !slices.ContainsFunc(strings.Split(stacks.String(), "\n\n"), busy) {
			break
		} else if time.Now().After(deadline) {
			r.t.Fatalf("Pebble never came to rest: %s", &stacks)
		}
	}
	paths := slices.Sorted(maps.Keys(files(r.t, r.disk, p.Dir("/data"))))
	r.must(r.disk.Remove(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, word) })]))
}

// garble inverts the bytes in the middle of a file. No start can put so many right.
func (r *rig) garble(p record.Place, word string) {
	r.t.Helper()
	fsys, path := r.Store.options.FS, r.fileOf(p, word)
	content, err := disk.ReadFile(fsys, path)
	r.must(err)
	at := len(strings.TrimRight(string(content), "\x00")) / 2
	wrong := content[at:min(at+16, len(content))]
	for i := range wrong {
		wrong[i] ^= 0xff
	}
	f, err := fsys.Edit(path)
	r.must(err)
	_, err = f.WriteAt(wrong, int64(at))
	r.must(errors.Join(err, f.Sync(), f.Close()))
}

// restart ends the process, by a kill where the disk is simulated, and checks what the next start has.
func (r *rig) restart() {
	r.t.Helper()
	if r.options.FS == nil {
		_ = r.Close()
	} else {
		r.crash(false)
	}
	r.open()
	r.wantStanding(backend.Proven)
	r.check()
}

type harm struct {
	backend, file string
	do            func(*rig, record.Place, string)
}

func (h harm) other() string {
	if h.backend == "flat" {
		return "twin"
	}
	return "flat"
}

func eachHarm(t *testing.T, harms []harm, test func(*testing.T, harm)) {
	for _, h := range harms {
		t.Run(h.backend+" "+strings.Trim(h.file, "/"), func(t *testing.T) {
			t.Parallel()
			test(t, h)
		})
	}
}

var (
	lostOpenFiles = []harm{
		{"flat", ".log", (*rig).lose}, {"pebble", "MANIFEST", (*rig).lose}, {"pebble", "SYNCED", (*rig).lose}, {"bolt", "log.db", (*rig).lose},
	}
	// The backend has all of these in its memory.
	renewableHarms = []harm{
		{"flat", "index", (*rig).lose}, {"flat", "/index", (*rig).garble},
		{"pebble", "marker.manifest", (*rig).lose}, {"pebble", "marker.format", (*rig).lose}, {"pebble", "/MANIFEST", (*rig).garble},
		{"pebble", "INSTANCE", (*rig).lose}, {"pebble", ".sst", (*rig).loseTable}, {"bolt", "INSTANCE", (*rig).garble},
	}
	lostData = []harm{{"flat", "blobs/", (*rig).lose}, {"pebble", "blobs/", (*rig).lose}, {"pebble", "db/00", (*rig).loseValues}, {"bolt", "blobs/", (*rig).lose}}
	allHarms = slices.Concat(lostOpenFiles, renewableHarms, lostData)
)

func (r *rig) loseValues(p record.Place, _ string) {
	for path := range files(r.t, r.disk, filepath.Join(p.Dir("/data"), "db")) {
		if strings.HasSuffix(path, ".blob") {
			r.must(r.disk.Remove(path))
		}
	}
}

func TestNoSwitchIsMadeToAMirrorThatAStartCouldNotOpen(t *testing.T) {
	eachHarm(t, allHarms, func(t *testing.T, h harm) {
		r := onBoth(t, h.other(), h.backend)
		r.drain()
		h.do(r, r.current().Mirror, h.file)
		r.must(r.Migrate(h.backend, ""))
		if r.drain(); r.Status().Authority == h.backend || r.Status().Mismatch == "" {
			t.Fatalf("%+v", r.Status())
		}
		r.restart()
	})
}

// Only the device has lost the sector, and the page cache still has it.
func TestNoSwitchPassesOverDamageInASnapshotThatBothBackendsShare(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"a new mirror":      func(r *rig) { r.snapshot(1, 5000) },
		"a verified mirror": func(r *rig) { r.snapshot(1, 5000); r.mirrorOnly("twin") },
		"the way back":      func(r *rig) { r.migrate("twin"); r.migrate("flat"); r.snapshot(1, 5000); r.idle() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1).shareBlobs(true)
			r.open()
			r.write(r.create(1, 10, 100))
			prepare(r)
			r.must(r.disk.LoseSector(r.fileOf(r.current().Authority, "blobs/"), 1024))
			wayBack := r.current().WayBack // which never waits for a repair
			r.must(r.Migrate("twin", ""))
			for range 100 {
				r.pass(tick)
				r.Work()
			}
			if r.Status().Damaged != 1 || (r.Status().Authority == "twin") != wayBack {
				t.Fatalf("%+v", r.Status())
			}
			r.snapshot(1, 5000) // the repair
			r.migrate("twin")
			r.restart()
		})
	}
}

// The kill has come before VERIFIED was brought up to date.
func TestAStaleTakeUpBelievesNoEntryThatHasReplacedAVerifiedOneWrongly(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 10, 100))
	r.migrate("twin")
	r.idle()
	r.must(r.Pause())
	r.drain()
	r.write(r.extend(1, 1, 100))
	r.must(applyAndSync(r.follower, backend.Batch{Updates: []backend.Update{{Group: 1, Cut: 6, Entries: r.entries(5, r.term, 5, 100)}}}))
	r.crash(false)
	r.must(Rollback(r.oldRelease(), "flat"))
	if r.openAs(r.oldRelease()); r.Replicas()[0].Last > 5 {
		t.Fatalf("the replica has %d entries, and those after the fifth are wrong", r.Replicas()[0].Last)
	}
}

func TestAnOfflineVerificationAfterAKillFindsAMirrorThatIsNotComplete(t *testing.T) {
	for name, harm := range map[string]func(*rig, record.Place){
		"a snapshot": func(r *rig, p record.Place) { r.lose(p, "blobs/") },
		"half of its log": func(r *rig, p record.Place) {
			path := r.fileOf(p, ".log")
			f, err := r.disk.Edit(path)
			r.must(err)
			r.must(f.Truncate(int64(len(strings.TrimRight(files(t, r.disk, "/data")[path], "\x00")) / 2)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := onBoth(t, "twin", "flat")
			r.crash(false)
			_, err := VerifyOffline(r.options)
			r.must(err)
			harm(r, r.current().Mirror)
			_, err = VerifyOffline(r.options)
			r.wantErr(err, ErrMismatch)
		})
	}
}

// Pebble has the file open, and its footer in memory.
func TestAValueFileThatPebbleCouldNotOpenAgainIsDamage(t *testing.T) {
	for name, harm := range map[string]func(r *rig, path string, content []byte){
		"its footer": func(r *rig, path string, content []byte) {
			f, err := r.disk.Edit(path)
			r.must(err)
			_, err = f.WriteAt(make([]byte, 16), int64(len(content)-16))
			r.must(errors.Join(err, f.Sync()))
		},
		"a damaged copy in its place": func(r *rig, path string, content []byte) {
			content[50] ^= 0xff
			r.must(disk.ReplaceFile(r.disk, path, content))
		},
	} {
		harmed := func(t *testing.T, authority, mirror string) *rig {
			r := onBoth(t, authority, mirror)
			r.scrubFully()
			r.write(r.create(3, 10, 100)) // The newest file has only these.
			r.scrubFully()
			r.scrubFully()
			p := map[string]record.Place{authority: r.current().Authority, mirror: r.current().Mirror}["pebble"]
			path := r.fileOf(p, ".blob")
			harm(r, path, []byte(files(t, r.disk, "/data")[path]))
			return r
		}
		t.Run(name+" in the authority", func(t *testing.T) {
			r := harmed(t, "pebble", "flat")
			r.wantErr(r.DropMirror(), backend.ErrDamaged)
			if r.drain(); len(r.Damage()) == 0 {
				t.Fatal("no entry is listed for repair")
			}
		})
		t.Run(name+" in the mirror", func(t *testing.T) {
			r := harmed(t, "flat", "pebble")
			if r.scrubFully(); r.Status().Mismatch == "" {
				t.Fatalf("%+v", r.Status())
			}
		})
	}
}

// Pebble keeps what it has not synced in its process, as the contract allows.
func TestAnOfflineVerificationExcusesAMirrorItsUnsyncedBatches(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.open()
	r.write(r.create(1, 10, 100))
	r.must(r.Migrate("pebble", ""))
	r.workUntil("dual-writing", func() bool { return r.Status().MirrorAttached })
	for range 5 {
		r.must(r.follower.Sync())
		r.write(r.extend(1, 1, 100))
	}
	r.crash(false)
	_, err := VerifyOffline(r.options)
	r.must(err)
}

func TestACommandThatWaitsForItsCheckOutlastsARestartUnlessAnotherFollows(t *testing.T) {
	for _, followed := range []bool{false, true} {
		r, twin := switchedAndPaused(t)
		reading := make(chan struct{}, 1)
		first, outcome := r.Store, make(chan error)
		twin.before = func(call string) error {
			if call == "Entries" {
				signal(reading)
				<-first.quit
			}
			return nil
		}
		r.run()
		go func() { outcome <- first.Migrate("third", "") }()
		if <-reading; r.Status().Target != "third" {
			t.Fatalf("%+v", r.Status())
		} else if followed {
			r.must(r.Abort())
		}
		r.stopCleanly()
		r.wantErr(<-outcome, ErrClosed)
		r.open()
		if r.run(); !followed {
			r.workUntil("the switch", func() bool { return r.Status().Authority == "third" })
		} else if r.Status().Target != "" {
			t.Fatalf("%+v", r.Status())
		}
	}
}

// Its change no longer deletes a mirror by then, as when a repetition of it has come first.
func TestACommandThatWaitsForItsCheckDoesNotUndoALaterOne(t *testing.T) {
	r := newRig(t, 1, "flat", "twin")
	twin, reading, resumed := r.spyOn("twin"), make(chan struct{}, 1), make(chan struct{})
	r.options.Budget.Off = true
	r.open()
	r.write(r.create(1, 10, 100))
	r.migrate("twin")
	r.must(r.Pause())
	r.drain()
	twin.before = func(call string) error {
		if call == "Entries" {
			signal(reading)
			<-resumed
		}
		return nil
	}
	r.run()
	outcome := make(chan error)
	go func() {
		outcome <- r.checkAndAmend(&order{to: "flat"}, r.commands, func(r *record.Record) error { r.Paused = false; return nil })
	}()
	<-reading
	r.must(r.Pause())
	close(resumed)
	if err := <-outcome; err == nil || !r.current().Paused {
		t.Fatalf("the earlier command gave %v, and left %+v", err, r.Status())
	}
}

func TestOneFailedReadIsNotTakenForDamageOfTheAuthority(t *testing.T) {
	r := newRig(t, 1, "flat", "twin")
	twin, failed := r.spyOn("twin"), false
	r.open()
	r.write(r.create(1, 10, 100))
	r.migrate("twin")
	twin.before = func(call string) error {
		if call == "Entries" && !failed {
			failed = true
			return syscall.EIO
		}
		return nil
	}
	if r.must(r.DropMirror()); !failed {
		t.Fatal("the authority was not read")
	}
}

func TestTheScrubFindsAWayBackThatAStartCouldNotOpen(t *testing.T) {
	eachHarm(t, allHarms, func(t *testing.T, h harm) {
		r := onBoth(t, h.other(), h.backend)
		r.drain()
		h.do(r, r.current().Mirror, h.file)
		if r.scrubFully(); r.Status().Mismatch == "" || r.Status().MirrorAttached {
			t.Fatalf("%+v", r.Status())
		}
	})
}

func TestAVerificationOrADropLeavesAnAuthorityThatAStartCanOpen(t *testing.T) {
	for name, command := range map[string]func(*rig){
		"verify": func(r *rig) { r.must(r.Verify()); r.reach(Following) },
		"drop":   func(r *rig) { r.must(r.DropMirror()) },
	} {
		t.Run(name, func(t *testing.T) {
			eachHarm(t, append(slices.Clip(renewableHarms), harm{"pebble", ".log", (*rig).garble}), func(t *testing.T, h harm) {
				r := onBoth(t, h.backend, h.other())
				h.do(r, r.current().Authority, h.file)
				command(r)
				if st := r.Status(); st.Damaged > 0 {
					t.Fatalf("%+v", st)
				}
				r.restart()
			})
		})
	}
}

func TestAMirrorIsNotDroppedWhileTheAuthorityLacksAFile(t *testing.T) {
	eachHarm(t, slices.Concat(lostOpenFiles, lostData), func(t *testing.T, h harm) {
		r := onBoth(t, h.backend, h.other())
		h.do(r, r.current().Authority, h.file)
		r.wantErr(r.DropMirror(), backend.ErrDamaged)
		if r.drain(); r.Status().Mirror == "" || r.Status().Damaged == 0 {
			t.Fatalf("%+v", r.Status())
		}
	})
}

func TestNothingDeletesTheMirrorWhileTheAuthorityHasDamageThatNobodyHasRead(t *testing.T) {
	for name, deletion := range map[string]func(*rig){
		"drop":     func(r *rig) { r.wantErr(r.DropMirror(), backend.ErrDamaged) },
		"a move":   func(r *rig) { r.wantErr(r.Migrate("flat", "/elsewhere"), backend.ErrDamaged) },
		"shortage": func(r *rig) { r.leave(10_000); r.workFor(3 * lasting) },
		"abort":    func(r *rig) { r.must(r.mirror.leaveToOperator("it differs")); r.wantErr(r.Abort(), backend.ErrDamaged) },
		"a failure": func(r *rig) {
			r.failWritesUnder(r.current().Mirror)
			r.write(r.extend(1, 1, 100))
			r.workFor(lastRetry)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withWayBack(t)
			entries, err := r.Entries(1, 50, 50, 1)
			r.must(err)
			mirror := r.current().Mirror
			r.rot(r.current().Authority, entries[0].Data)
			if deletion(r); r.current().Mirror != mirror {
				t.Fatalf("the only sound copy is given up: %+v", r.Status())
			}
		})
	}
}

func TestARollbackToAThirdBackendKeepsTheMirrorOfADamagedAuthority(t *testing.T) {
	r := withWayBack(t)
	entries, err := r.Entries(1, 50, 50, 1)
	r.must(err)
	r.scrubFully() // After its checkpoint no start reads the entry.
	before := r.current()
	r.rot(before.Authority, entries[0].Data)
	r.stopCleanly()
	r.options.Drivers = append(r.options.Drivers, drivers("third")...)
	r.wantErr(Rollback(r.options, "third"), backend.ErrDamaged)
	if r.open(); r.current().Mirror != before.Mirror {
		t.Fatalf("the only sound copy is given up: %+v", r.Status())
	}
}

func (r *rig) failWritesUnder(p record.Place) {
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.HasPrefix(op.Path, p.Dir("/data")) {
			return syscall.EIO
		}
		return nil
	})
}

func TestAStoreStopsOnceAFileThatItWritesHasLostItsNameAndPutsTheFileBack(t *testing.T) {
	eachHarm(t, append(slices.Clip(lostOpenFiles), harm{"pebble", ".log", (*rig).lose}), func(t *testing.T, h harm) {
		r := onBoth(t, h.backend, h.other())
		r.must(r.DropMirror())
		r.write(r.extend(2, 1, 100))
		h.do(r, r.current().Authority, h.file)
		r.pass(folder.NamesInterval)
		r.Work()
		r.wantErr(r.try(Write{Updates: []backend.Update{r.extend(2, 1, 100)}}), backend.ErrDamaged)
		r.stopCleanly()
		r.open()
		r.wantStanding(backend.Proven)
		r.check()
	})
}

func TestAStoreStopsOnceItsAuthoritysFolderOnAnotherDiskIsGone(t *testing.T) {
	r := started(t)
	r.must(r.Migrate("twin", "/other"))
	r.reach(Following)
	r.must(disk.RemoveAll(r.disk, "/other"))
	r.workFor(time.Second)
	r.wantErr(r.Err(), backend.ErrDamaged)
}

func TestAFileThatOnlyAStartReadsIsWrittenAgainSoonAfterItIsLost(t *testing.T) {
	harms := slices.DeleteFunc(slices.Clone(renewableHarms), func(h harm) bool { return h.file[0] == '/' || h.backend == "bolt" })
	harms = append(harms, harm{"flat", "STORE", func(r *rig, _ record.Place, _ string) { r.must(r.disk.Remove("/data/STORE")) }})
	eachHarm(t, harms, func(t *testing.T, h harm) {
		r := onBoth(t, h.backend, h.other())
		r.stopCleanly() // The files that a start has found are watched too.
		r.open()
		h.do(r, r.current().Authority, h.file)
		r.workFor(time.Second)
		r.restart()
	})
}

func TestAMirrorThatLosesAFileIsNoLongerCalledAttached(t *testing.T) {
	eachHarm(t, slices.Concat(lostOpenFiles, lostData), func(t *testing.T, h harm) {
		r := onBoth(t, h.other(), h.backend)
		h.do(r, r.current().Mirror, h.file)
		if r.workFor(time.Second); r.Status().Mismatch == "" || r.Status().MirrorAttached || r.Err() != nil {
			t.Fatalf("%+v", r.Status())
		}
	})
}

// Here the names are looked for, and the authority is checked, without a pause, while the backend rotates, compacts and deletes its files.
func TestNoCompactionPassesForALossOrForDamage(t *testing.T) {
	for _, name := range []string{"flat", "pebble", "bolt"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, name)
			if r.options.Budget.Off = true; name == "bolt" {
				r.options.Dir, r.options.FS = t.TempDir(), nil
			}
			r.open()
			r.run()
			defer r.stopCleanly()
			authority, stop, failures := r.authority, make(chan struct{}), make(chan error, 2)
			repeat := func(try func() error) {
				for {
					select {
					case <-stop:
						failures <- nil
						return
					default:
					}
					if err := try(); err != nil {
						failures <- err
						return
					}
				}
			}
			go repeat(func() error { return r.awaitCheck(r.askForCheck(wholeCopy)) })
			go repeat(func() error {
				time.Sleep(50 * time.Microsecond)
				if lost := authority.names.ForgetLost(); lost != "" {
					return errors.New(lost + " passes for lost")
				}
				return authority.names.CheckOpen()
			})
			r.churn(map[bool]int{false: 400, true: 20_000}[long])
			close(stop)
			r.must(errors.Join(<-failures, <-failures))
			r.check()
		})
	}
}
