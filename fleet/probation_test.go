package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// flawed is a counter that calls after for each command that it has run.
type flawed struct {
	counter
	after func(*counter, *afloat.Command)
}

func (m *flawed) Apply(batch []*afloat.Command) error {
	for i, cmd := range batch {
		_ = m.counter.Apply(batch[i : i+1])
		m.after(&m.counter, cmd)
	}
	return nil
}

func withFlaw(after func(*counter, *afloat.Command)) func(*afloat.Kind) {
	return func(k *afloat.Kind) {
		k.New = func(afloat.GroupID) afloat.StateMachine { return &flawed{after: after} }
	}
}

func wrongAmount(c *counter, _ *afloat.Command)   { c.n++ }
func wrongResult(_ *counter, cmd *afloat.Command) { cmd.Result[7] ^= 1 }

// startWithFlawedV2 starts a fleet on v1, with a writer that checks every answer.
func startWithFlawedV2(t *testing.T, hosts int, flaw func(*afloat.Kind)) (f *testFleet, verify func()) {
	f = newFleet(t, hosts, 2, hosts)
	f.amendRelease = map[string]func(*afloat.Kind){"v2": flaw}
	return f, f.up("v1").write()
}

func (f *testFleet) expectEqualReplicas() {
	f.t.Helper()
	for group := range afloat.GroupID(f.file.Groups) {
		if sums, err := f.Checksum(f.ctx, group+1); err != nil || !sums.Equal {
			f.t.Fatalf("%+v, %v", sums, err)
		}
	}
}

func mentions(lines []string, words string) bool {
	return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, words) })
}

func TestAFaultyCanaryAnswersNobodyHaltsTheRolloutAndIsRefilledOnTheWayBack(t *testing.T) {
	t.Parallel()
	for words, flaw := range map[string]func(*counter, *afloat.Command){"computed another state": wrongAmount, "gave other results": wrongResult} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f, verify := startWithFlawedV2(t, 3, withFlaw(flaw))
				f.mustFail(f.Forward(f.ctx, Rollout{}), ErrDiffers, "in group 1, host 1 (v2/", words, "than hosts 2, 3 (v1/", "entry")
				if st, _ := f.Status(f.ctx); st.Healthy || !strings.Contains(st.Problems[0], words) || f.restartCount() != 1 {
					t.Fatalf("after %d restarts, the problems are %q", f.restartCount(), st.Problems)
				}
				f.mustFail(f.Forward(f.ctx, Rollout{}), ErrDiffers, "blocked")
				f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, words)
				f.must(f.Back(f.ctx, Rollout{}))
				f.expectEqualReplicas()
				f.expectAll("v1", "flat", "any")
				verify()
			})
		})
	}
}

func TestTheOldBuildAnswersNothingFromWhatAnUncomparedCanaryHasLeft(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithFlawedV2(t, 3, withFlaw(wrongAmount))
		ctx, kill := context.WithCancel(f.ctx)
		defer kill()
		f.mustFail(f.Forward(ctx, Rollout{To: Goal{"v2", "flat"}, OnEvent: func(e Event) {
			if e.Phase == PhaseComparing {
				kill()
			}
		}}), context.Canceled)
		f.must(f.agent(1).Host().Group(1).Snapshot(f.ctx))
		f.stop(1)
		verify()
		want, err := f.count(1)
		f.stop(2, 3)
		f.must(errors.Join(err, f.start(1, "v1")))
		time.Sleep(35 * time.Second) // That is longer than one attempt to compare goes on.
		f.must(errors.Join(f.start(2, "v1"), f.start(3, "v1")))
		var got []byte
		f.must(retry(f.ctx, forever, func() (err error) {
			got, err = f.agent(1).Host().Group(1).Read(f.ctx, nil)
			return err
		}))
		if n := binary.BigEndian.Uint64(got); n != want {
			t.Fatalf("the first answer is %d, want %d", n, want)
		}
		f.expectEqualReplicas()
	})
}

// While host 2 is down, each group has two replicas of the old build that differ, as if its snapshots varied by chance.
func TestTheOldBuildRefillsWhatACanaryHasLeftThoughAPeerWasDownAtFirst(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		ctx, kill := context.WithCancel(f.up("v1").ctx)
		defer kill()
		f.mustFail(f.Forward(ctx, Rollout{To: Goal{"v2", "flat"}, OnEvent: func(e Event) {
			if e.Phase == PhaseComparing {
				kill()
			}
		}}), context.Canceled)
		for group := range afloat.GroupID(2) {
			_, err := f.add(group+1, afloat.RequestID{})
			f.must(err)
			own := f.agent(1).Host().Group(group + 1)
			f.awaitStatus("host 1 has run the command", func(Status) bool {
				lead, err := f.leaderOf(f.ctx, group+1, []afloat.HostID{2, 3})
				st, ownErr := own.Status(f.ctx)
				return errors.Join(err, ownErr) == nil && st.Applied >= lead.Last
			})
			f.must(own.Snapshot(f.ctx))
		}
		f.stop(1, 2)
		f.must(afloat.WriteNote(f.config(1, "v1"), probationNote, nil)) // With the note, the host would rebuild them at once.
		f.must(f.start(1, "v1"))
		f.awaitNotice("could not be compared: groups 1, 2")
		f.must(f.start(2, "v1"))
		for group := range afloat.GroupID(2) {
			own := f.agent(1).Host().Group(group + 1)
			f.must(retry(f.ctx, forever, func() error {
				if st, err := own.Status(f.ctx); err != nil || st.OnProbation {
					return errors.Join(err, afloat.ErrProbation)
				}
				got, err := own.Read(f.ctx, nil)
				if err == nil && binary.BigEndian.Uint64(got) != 1 {
					t.Fatalf("host 1 answers %v in group %d, want 1", got, group+1)
				}
				return err
			}))
		}
	})
}

func TestAMendedBuildRefillsWhatAFaultyOneHasSetAside(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithFlawedV2(t, 3, withFlaw(wrongAmount))
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrDiffers)
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "pebble"}}))
		f.expectEqualReplicas()
		f.must(f.Commit(f.ctx, Rollout{}))
		verify()
	})
}

func TestAFaultInARareCommandIsFoundByALaterWaveAtItsVeryEntry(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 2, 5)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(func(c *counter, cmd *afloat.Command) {
			if string(cmd.Data) == "rare" {
				wrongAmount(c, cmd)
				wrongResult(c, cmd)
			}
		})}
		f.up("v1").must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1, 2}}))
		var rare afloat.Result
		for _, command := range []string{"+", "+", "rare"} {
			var err error
			rare, err = f.agent(5).Host().Group(2).Do(f.ctx, afloat.Request{Command: []byte(command)})
			f.must(err)
		}
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrDiffers, "in group 2, hosts 1, 2, 3 (v2/", fmt.Sprintf("first at entry %d;", rare.Index))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectEqualReplicas()
		if n, err := f.count(2); err != nil || n != 3 {
			t.Fatalf("the count is %d, %v", n, err)
		}
	})
}

// The rare command comes after every upgraded host has passed. A host that was restarted would run it again, and agree.
func TestOldReplicasAreComparedBeforeTheLastTwoAreRestarted(t *testing.T) {
	t.Parallel()
	for words, rolled := range map[string][]afloat.HostID{"than hosts 2, 3 (v1/": {1}, "than host 3 (v1/": {1, 2}} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 1, 3)
				f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
				f.up("v1").must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: rolled}))
				must(f.add(1, afloat.RequestID{}))
				if f.mustFail(f.Forward(f.ctx, Rollout{}), ErrDiffers, words); f.restartCount() != len(rolled) {
					t.Fatalf("%d hosts were restarted, want %d", f.restartCount(), len(rolled))
				}
			})
		})
	}
}

func TestOneOldReplicaAloneHaltsTheRolloutAndRefillsNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		var strikes atomic.Bool
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(func(c *counter, cmd *afloat.Command) {
			if strikes.Load() {
				wrongAmount(c, cmd)
			}
		})}
		f.up("v1").must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		strikes.Store(true)
		_, err := f.add(1, afloat.RequestID{})
		f.must(err)
		f.reboot(2, "v2") // A rollout would compare the host first, while two old replicas are left.
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrDiffers, "one replica alone is no reference")
		st, _ := f.Status(f.ctx)
		if st.Healthy || slices.ContainsFunc(st.Hosts, func(h HostStatus) bool { return h.Replicas.Stopped > 0 }) {
			t.Fatalf("the problems are %q", st.Problems)
		}
		strikes.Store(false)
		f.mustFail(f.Refill(f.ctx, 1, 1, 0), ErrRefused, "no reference")
		f.must(errors.Join(f.Refill(f.ctx, 1, 1, 3), f.Refill(f.ctx, 1, 2, 3)))
		f.must(f.Forward(f.ctx, Rollout{}))
		f.awaitHealth()
		if f.expectEqualReplicas(); !slices.Equal(must(f.agent(1).Host().Group(1).Read(f.ctx, nil)), binary.BigEndian.AppendUint64(nil, 1)) {
			t.Fatal("the group has not taken the old replica's state")
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestProbationOutlastsARestartAndItsDriverAndAPassOutlastsARestart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 3, 3, "v1")
		leaveOnProbation := func() {
			ctx, kill := context.WithCancel(f.ctx)
			defer kill()
			f.mustFail(f.Forward(ctx, Rollout{Soak: time.Hour, OnEvent: func(e Event) {
				if e.Phase == PhaseSoaking {
					kill()
				}
			}}), context.Canceled)
		}
		restartAndExpect := func(onProbation int) {
			t.Helper()
			f.stop(1)
			f.must(f.start(1, "v2"))
			if st := f.awaitHealth(); st.Hosts[0].Replicas.OnProbation != onProbation || mentions(st.Notices, "on probation") != (onProbation > 0) {
				t.Fatalf("%d replicas are on probation, and the notices are %q", st.Hosts[0].Replicas.OnProbation, st.Notices)
			}
		}
		leaveOnProbation()
		restartAndExpect(3)
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		restartAndExpect(0)
		f.must(f.Back(f.ctx, Rollout{}))
		leaveOnProbation()
		restartAndExpect(3)
	})
}

// salted is a counter whose snapshots end with a byte that is no part of its state.
type salted struct {
	counter
	salt func() byte
}

func (m *salted) Snapshot(at afloat.Point) func(io.Writer) error {
	write := m.counter.Snapshot(at)
	return func(w io.Writer) error { return errors.Join(write(w), binary.Write(w, binary.BigEndian, m.salt())) }
}

func withSalt(salt func() byte) func(*afloat.Kind) {
	return func(k *afloat.Kind) { k.New = func(afloat.GroupID) afloat.StateMachine { return &salted{salt: salt} } }
}

func TestAKindThatCannotBeComparedHaltsItsCanaryUnlessItSaysSo(t *testing.T) {
	t.Parallel()
	var calls atomic.Uint32
	everDifferent := func() byte { return byte(calls.Add(1)) }
	for name, amend := range map[string]func(*afloat.Kind){
		"snapshots always differ": withSalt(everDifferent),
		"results always differ":   withFlaw(func(_ *counter, cmd *afloat.Command) { cmd.Result = append(cmd.Result, everDifferent()) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 3, 3)
				f.amend = amend
				verify := f.up("v1").write()
				f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}), errUncompared, "groups 1, 2, 3", "--no-compare")
				if st := f.awaitHealth(); !mentions(st.Notices, "could not be compared") || st.Hosts[0].Replicas.OnProbation != 3 || f.restartCount() != 1 {
					t.Fatalf("after %d restarts, the notices are %q", f.restartCount(), st.Notices)
				}
				f.must(f.Forward(f.ctx, Rollout{NoCompare: true}))
				verify()
				if name == "snapshots always differ" {
					f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "differ in groups 1, 2, 3", "Kind.SnapshotsVary")
					f.amend = func(k *afloat.Kind) { amend(k); k.SnapshotsVary, k.EqualSnapshots = true, false }
					f.stop(1, 2, 3)
					f.must(errors.Join(f.start(1, "v2"), f.start(2, "v2"), f.start(3, "v2")))
					f.awaitHealth()
				}
				f.must(f.Commit(f.ctx, Rollout{}))
			})
		})
	}
}

func TestAKindWhoseSnapshotsVaryRollsWithoutAnAlarmIfItSaysSo(t *testing.T) {
	t.Parallel()
	for name, declare := range map[string]func(*afloat.Kind){
		"it declares that": func(k *afloat.Kind) { k.SnapshotsVary, k.EqualSnapshots = true, false },
		"it has a checksum": func(k *afloat.Kind) {
			k.Checksum = func(sm afloat.StateMachine, at afloat.Point) func(io.Writer) error {
				return sm.(*salted).counter.Snapshot(at)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 3, 3)
				f.amend = func(k *afloat.Kind) { withSalt(func() byte { return byte(rand.N(256)) })(k); declare(k) }
				verify := f.up("v1").write()
				f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
				verify()
				if st := f.awaitHealth(); name == "it has a checksum" && mentions(st.Notices, "could not be compared") {
					t.Fatalf("the notices are %q", st.Notices)
				}
				f.must(f.Commit(f.ctx, Rollout{}))
			})
		})
	}
}

// A Go map of two keys has the rarer order one time in eight. The rollout may halt, but no replica is at fault.
func TestSnapshotsThatAgreeByChanceRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 3, 3)
		rarelySalted := withSalt(func() byte { return byte(rand.N(8) / 7) })
		f.amend = rarelySalted
		verify := f.up("v1").write()
		if err := f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}); err != nil {
			f.mustFail(err, errUncompared)
		}
		f.must(f.Forward(f.ctx, Rollout{NoCompare: true}))
		verify()
		f.awaitHealth()
		f.amend = func(k *afloat.Kind) { rarelySalted(k); k.SnapshotsVary, k.EqualSnapshots = true, false }
		f.stop(1, 2, 3)
		f.must(errors.Join(f.start(1, "v2"), f.start(2, "v2"), f.start(3, "v2")))
		f.awaitHealth()
		f.must(f.Commit(f.ctx, Rollout{}))
	})
}

// This is how a copy of a database's file behaves: replicas of a busy group all differ, and in a quiet one only a replica that has restarted does.
func TestSnapshotsThatDifferInOneGroupProveNothingInAnother(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 2, 5)
		var starts atomic.Uint32
		f.amend = func(k *afloat.Kind) {
			start := byte(starts.Add(1))
			k.New = func(group afloat.GroupID) afloat.StateMachine {
				return &salted{salt: func() byte { return [...]byte{start, start / 6}[group-1] }}
			}
		}
		f.up("v1").mustFail(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1, 2}}), errUncompared, "groups 1, 2")
		if st := f.awaitHealth(); !mentions(st.Notices, "could not be compared: groups 1, 2") {
			t.Fatalf("the notices are %q", st.Notices)
		}
	})
}

// compareOften has the hosts of a fleet that has not started compare their groups every second.
func (f *testFleet) compareOften() *testFleet {
	for _, h := range f.file.Hosts {
		f.options[h.ID] = Options{Cluster: f.file, CompareInterval: time.Second}
	}
	return f
}

func TestABuildThatIsMeantToDifferRollsWithoutComparing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3).compareOften()
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withSalt(func() byte { return 2 })}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, NoCompare: true, Soak: 5 * time.Second}))
		f.must(f.Commit(f.ctx, Rollout{}))
	})
}

func TestAReplicaThatRotsOutsideARolloutStopsAnsweringUntilItIsRefilled(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.secure()
		var struck atomic.Bool
		f.amend = withFlaw(func(c *counter, cmd *afloat.Command) {
			if !struck.Swap(true) {
				wrongAmount(c, cmd)
			}
		})
		_, err := f.compareOften().up("v1").add(1, afloat.RequestID{})
		f.must(err)
		isRotten := func(h HostStatus) bool { return h.Replicas.Diverged == 1 }
		st := f.awaitStatus("the rot is found", func(st Status) bool { // The hosts do not report at one instant.
			return mentions(st.Problems, "afloat group refill") && slices.ContainsFunc(st.Hosts, isRotten)
		})
		rotten := st.Hosts[slices.IndexFunc(st.Hosts, isRotten)].ID
		_, err = f.agent(rotten).Host().Group(1).Read(f.ctx, nil)
		f.mustFail(err, afloat.ErrDiverged)
		f.must(f.Refill(f.ctx, 1, rotten, 0))
		f.awaitHealth()
		f.expectEqualReplicas()
	})
}

func TestAFollowerThatHasDivergedSetsItselfAsideWhenItsLeaderFindsThat(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 3, 3)
		f.secure()
		f.skewed = 2
		f.compareOften().up("v1").awaitStatus("host 2 has set all its replicas aside, and no other host any", func(st Status) bool {
			return st.Hosts[1].Replicas.Diverged == 3 && st.Hosts[0].Replicas.Stopped+st.Hosts[2].Replicas.Stopped == 0
		})
	})
}

func TestHostsThatHaveRunTheNewBuildNeverOutvoteTheOneThatHasNot(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3).compareOften()
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1, 2}}))
		_, err := f.add(1, afloat.RequestID{})
		f.must(err)
		for _, id := range []afloat.HostID{1, 2} {
			_, err := f.agent(id).Host().Group(1).Read(f.ctx, nil)
			f.must(errors.Join(err, f.agent(id).Host().Group(1).Snapshot(f.ctx)))
		}
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrDiffers, "--from 3")
		f.must(f.Back(f.ctx, Rollout{NoCompare: true}))
		f.awaitStatus("the hosts find the dispute", func(st Status) bool { return mentions(st.Problems, "no reference") })
		f.must(errors.Join(f.Refill(f.ctx, 1, 1, 3), f.Refill(f.ctx, 1, 2, 3)))
		f.expectEqualReplicas()
		if n, err := f.count(1); err != nil || n != 1 {
			t.Fatalf("the count is %d, %v", n, err)
		}
	})
}

func TestOutsideARolloutOnlyAKindThatPromisesEqualSnapshotsLosesAReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3).compareOften()
		f.skewed, f.amend = 2, func(k *afloat.Kind) { k.EqualSnapshots = false }
		if st := f.up("v1").awaitStatus("the group is compared", func(st Status) bool { return mentions(st.Notices, "could not be compared") }); !st.Healthy {
			t.Fatalf("the problems are %q", st.Problems)
		}
	})
}

func TestALeaderThatIsRemovedHandsOverToAVoterThatIsNotOnProbation(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		hosts := f.awaitHealth().Directory.Groups[0].Hosts
		ctx, kill := context.WithCancel(f.ctx)
		defer kill()
		f.mustFail(f.Forward(ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: hosts[1:2], OnEvent: func(e Event) {
			if e.Phase == PhaseComparing {
				kill()
			}
		}}), context.Canceled)
		f.must(f.RemoveReplica(f.ctx, 1, hosts[0]))
	})
}

func TestACanaryThatStartsWithoutAnyDirectoryIsOnProbationOnceItHasOne(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 3, 3, "v1")
		ctx, kill := context.WithCancel(f.ctx)
		defer kill()
		f.mustFail(f.Forward(ctx, Rollout{To: Goal{"v2", "flat"}, OnEvent: func(e Event) {
			if e.Phase == PhaseComparing {
				kill()
			}
		}}), context.Canceled)
		f.stop(1, 2, 3)
		for _, note := range []string{cacheNote, probationNote} { // A backup has no notes.
			f.must(afloat.WriteNote(f.config(1, "v2"), note, nil))
		}
		f.must(errors.Join(f.start(1, "v2"), f.start(2, "v1"), f.start(3, "v1")))
		if st := f.awaitHealth(); st.Hosts[0].Replicas.OnProbation != 3 || !mentions(st.Notices, "on probation") {
			t.Fatalf("%d replicas are on probation, and the notices are %q", st.Hosts[0].Replicas.OnProbation, st.Notices)
		}
	})
}
