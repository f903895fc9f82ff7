# The checks that had been eased by 93481c62, and what became of them

An independent reading of 93481c62 listed its flaky tests, eased checks and lost seeds. A second reader, a model that wrote none of the changes, went through that list.
"Run" means that the reader ran it, on four cores. The rest is by reading.

## The rig (known-55)

| easing | state |
|---|---|
| `behind-doors*` excused `ERR not run`, and called promise 114 held. | **Undone.** The rig reports 114 as broken, and `TestALongPipelineOfGoRedisGetsNoError` is expected to fail. |
| `calm` excused a door's `UNKNOWN`. | **Undone.** |
| `lost-sectors` rested its clients. | **Undone.** Run: seeds 504 to 509 pass, and 504 is the one that had failed. Flat's batches have [gained parts](../bugs/storage/storage-53-a-salvage-dropped-sound-entries.md) since. It can still fail by chance, if a small write shares a part with the sector. |
| Large pipelines at level 3 crossed no delayed link. | **Undone.** Run with seed 504, in 167 s: no wrong answer. The three that were refused in part count against 114. |

## kv's tests (known-56)

| easing | state |
|---|---|
| 91 tests went with the code that the door replaced. | [An earlier reading](changed-checks-second-reading.md) restored those that still had a subject. This one did not read them again. The promises that had been withdrawn have tests again, such as `TestAPipelineThatOutlastsAStopHasNoEffect` and `TestValuesThatHoldUpAStopGiveWay`, and expected failures for what is left. |
| The guard against resends was tested only at the same door. | **Undone:** `TestAPipelineThatHasTimedOutIsNotRunByAnotherDoor`. |
| A slot stayed closed for only 1 s to a client that trickles. | **Undone:** `TestASlotStaysClosedToAPipelineThatComesOneCommandAtATime`. It leaves the Node clients out, whose case is a known issue. |
| Three tests are no longer parallel. | **Left, since the old form timed the machine.** Run with `t.Parallel` put back, under the race detector: 1, 4 and 8 copies at once all passed, and 20 all failed. Every failure was a deadline, or a door's refusal after 3 s, and no count was wrong. Their faults, loads and assertions are unchanged. The refusal has the expected failure above. They can still fail on starved cores. |

## Weakened on purpose (known-57)

| easing | state |
|---|---|
| One wrong bit in bolt, or in Pebble's manifest, is not put right. | The strict forms fail, and are now **expected failures**: `TestABitInAShortEntryOfBoltIsPutRight` and `TestABitInPebblesManifestCostsNoStanding`. The eased ones stay beside them. |
| A later recovery sets an earlier one aside. | **The old check was wrong.** It demanded that two histories of one group both go on serving, which is not linearizable. The new one demands that one stops, and still reads all of its writes back. |

## The tiers (known-58)

| easing | state |
|---|---|
| `make known-failures` stops after eight minutes. | It hides nothing today. Run: all 93 tests ended in 5 min 13 s, and CI gives them eight cores or more. |
| It fails only on a compile error. | **Left.** Three of its tests depend on load, and passed in that run, so a stricter rule would refuse good changes. The price is that a lost seed goes unnoticed until somebody reads the report. That run showed one such test, whose seeds [have since been traced](../bugs/flakes/flakes-90-two-seeds-of-a-sweep.md). |
| The simulator, `e2e` and some tests of overload run without the race detector. | **Left.** A run of the simulator is one goroutine, and the hosts of `e2e` are other processes. Run: the simulator's short tier had shown no race, and had not ended, after 9 minutes under the detector. The tests of overload do lose something, and only `make test-full` has it. |
| Power cuts and the long torture need `AFLOAT_LONG`. | **Left.** They are in `make test-full`. |
| `make test-full` has never passed as a whole. | **Still so.** It was not tried. |

## Older easings (known-59)

| easing | state |
|---|---|
| 5 seeds for 30 in the test of old disks. | **Undone.** |
| A delete may end as unknown across an election. | The strict form is an **expected failure** beside it, `TestNoDeleteIsLeftInDoubtAsTheFollowersUseUpTheirReserves`. That fails only on busy cores. |
| The simulator's operator may vouch a second time. | **Left.** That a vouching must be repeated is a known issue, with `TestASecondVouchingIsEnoughThoughItComesJustAfterACut`. |
| Its time to heal grows while snapshots get further. | **The old check was wrong:** a seed could draw more chunks than its disk can read in 40 s. The new one is not as strict, since other lateness is excused while chunks flow. Nothing that is stuck passes. |
| Three searches of the model of founding became samples. | **Nothing was eased.** None had ever finished. Those bounds are not known to hold. |
| The model of `Recover` demands less around a change of members. | The strict form, `exact`, is an **expected failure** beside it in `test/spec/checks.txt`. The product can refuse every survivor there, which is in [the limits](../../docs/reference/limits.md). |
| `way-back` misses the planted bug `rollback-not-stale`. | **Covered elsewhere.** The stage `stale-mirrors` has caught it (`journal/testing/rig-runs/later-stages-with-planted-bugs.txt` in commit ba9a1e0c), and the patch names a test of the store. |

## Lost seeds (known-54) and the observer (core-64)

| bug | its case now | state |
|---|---|---|
| core-54 | `TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent`, a script | mended |
| pauses-10 | `TestCutsThatKeepChangingPauseNoGroupOfFiveForTwoElectionTimeouts`, a script | mended |
| pauses-15 | `TestFourVotersThatMissTheirLeaderTogetherNeedOneElection`, a script | mended |
| pauses-16 | `TestAStalledDiskBesideAReturningFollowerCostsOneElection`, a fixed plan | open; run: it fails |
| pauses-17 | `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection`, a script | mended |
| [core-64](../bugs/core/core-64-the-observer-and-earlier-take-ups.md) | `TestAnUndoMayBringBackWhatARestoredDiskHeld`, a script of its first half | mended. The second half has no case. Its excuse needs a mirror that has failed for lack of room in the same life, two injected errors, and damage that the store lists. |

Four regression seeds of the observer have lost their cases too, and **have no scripts**. Their comments say so. They guarded against false alarms, so their loss can hide no bug of the product.

## Tests that failed by chance (known-53, -60 and -84), and what was never tested (known-61)

| row | state |
|---|---|
| known-53, a limit for 5,000 round trips | **Mended:** [flakes-53](../bugs/flakes/flakes-53-one-limit-for-thousands-of-round-trips.md). |
| known-60, kv's two tests of memory | **Mended** [in the same way](changed-checks-bugs-ground.md). Run: those and the test of known-53 passed 24 times each, eight at once under the race detector. |
| known-60, the rest | **Open.** The tests of overload and full disks still miss their limits on starved cores, and are among [the sightings](../../docs/reference/known-issues.md#seen-and-not-traced). They were not run again, nor were the demo and the fleet of cells. |
| known-84, a flood that missed its host | **Mended.** That test always has real sockets. |
| known-61 | **Still untested:** a real reverted machine or `/dev/vmclock0`, real NFS, a physical power cut, and bolt in the crash tests of a switch. The documents say so, and that the check on real machines is of old code. |
