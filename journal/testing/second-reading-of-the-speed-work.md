# A second reading of the speed work

The reader is a model that wrote none of the commits after 1653db38. It read the diff of every test, script and page of the manual that they changed, and every new Go test. It ran only the tests that are named below, and no script, promise checker or real fleet. Changes that only add a case, or follow a new name or dependency, are not listed.

## Changed checks

No planted bug and no allowance of the simulator was changed. No fault test's limit, workload or seed was changed.

| check | change | as strict? |
|---|---|---|
| `TestAHostTakesItsSnapshotsBeforeItsRestartAndAWaveAhead`, now `…AndDuringTheCanarysTurn` | The third host must have its snapshot, where it had to lack one. | **It was weaker.** That was the only bound on how far ahead hosts prepare, and the rule still holds with a soak. With that rule and `turnsAhead` both removed, the three tests of snapshots ahead still passed. **Mended** by `TestOnlyHostsWhoseTurnsAreNearTakeSnapshotsBesideTheCanary`, which then fails. |
| `TestOverloadOfSeveralShardsFinishesWhatItAdmits` | It replaces an expected failure and its twin. The case of four shards and 900 KiB is skipped on the real clock. | The three cases that passed are unchanged, and the fourth must now pass on the fake clock. **But that case still fails now and then on the real clock** (1 of 60, by its author), **and nothing runs it there any longer.** The known issues describe the limit. |
| `TestADrainThatAKilledDriverLeftBlocksNoPlan` | The controller gives the order to drain, and not an operator. | Yes. That is what the name says, and the old demand was the bug. `TestAResumedRolloutLeavesAnOperatorsDrainAlone` has the other case. |
| `hostsCannotFork`, and three tests that now call `commitAnyway` | The product's switch for tests is gone. A test meets the refusal, and then adds `NoRehearsal`. | Stricter. Only the refusal that names `replay.Main` is passed over. |
| `widerRoutes` in `fleet/audit_test.go` | A host may call `/v1/probation/caught`. | Yes, the list is still exact. See promise 40 below. |
| `TestAKindWhoseSnapshotsVary…`, `TestSnapshotsThatAgreeByChanceRaiseNoAlarm` | They also demand no notice, and a commit. | Stricter. |
| `TestAResultThatDiffersByChanceStopsNoGroup` | Its set-up is shared with a new test. | The same. |
| `TestAMirrorOfOneLargeGroupNeedsRoomOnlyForTheLogThatItCopies` | A constant has another name. | The same, to the byte. |
| `TestAnExpiringIDNeverRunsTwiceThoughKeepIDsIsRaised`, `TestAnIDIsRememberedUntilItExpires` | Bounds are given as numbers. An id must be refused from 25 hours ahead, where it was 48. | Stricter. |
| `TestABacklogOfTimersSorts…` | It also counts the timers that are sorted, with 50,000 of them. | Stricter. The case of 2,000 stays. |
| `TestAFullDiskMakesWritesWaitAndLetsTheDatabaseOpenAgain` | Each write first waits until other goroutines are idle. | The demands are the same. **A write no longer overlaps the end of a write-back,** which is the order that stopped the fake clock. |
| `TestACallStaysWithALeaderThatIsOnlySlow` | It has one more step, and resets `servedBy` for the last. | Stricter. |
| `readOn` in `test/e2e` | It waits out a redirection only if the replica was on probation. | Stricter. |
| `TestTheBaselineOpensNoStoreDuringARestoreAndEachAfterIt` | Its reader dials three hosts, where it dialled the first. | **Slightly weaker:** the first host's client port need not answer. Every key must still be read, and the checksum needs every voter. |
| `TestHostsThatRestartOnTheBaselineDuringARestoreFoundNoGroup` | It is back, and takes a failed dial for groups that do not serve. | It adds a check. It proves nothing in a run in which all three stores refuse the baseline, which its twin covers. |
| the promise checker's stage `readiness` | It accepts stores while the next host is down, and no longer waits for health between hosts. | Stricter on `/readyz`, which alone decides when a host goes. Health is still demanded at the end. |
| the simulator's hosts | They report their time on a processor, and their waits. | The same. No timing or random draw has changed. |
| `growth.pml`, `checks.txt` | One more variant, which must fail. | The others are unchanged. |
| `restore/mixed_backup.py`, `tools/bucket.py` | A further mode; a `/tmp` for each S3 server. | The same. |
| `test/scripts/fleet` | Certificates and spares. Above 40 hosts on one machine, only five are probed. | The checks of answers are the same. The probes only measure. |

## New skips

`make test` is a part of CI, uses the fake clock, and runs all of these but the last two with `-short`.

| test | skipped | verdict |
|---|---|---|
| the tests of `fleet` that use `runTimed` | on the real clock | `make test` runs them. **The race detector never sees them,** so it sees overlapping waves without a halt, a pause or a killed controller. `MEASURING_FLEETS` in the Makefile would give them the detector. |
| `TestAFounderThatKnowsNoPeer…`, `TestSmallPaymentsPassAFlood…`, and the case of four shards | on the real clock | `make test` runs them. |
| `TestForksThatGetNoProcessorAreMadeAgain…` | off Linux | CI runs it. |
| `TestAVolumeThatIsMountedInOrAboveAFormerBackendKeepsItsFiles` | without the right to mount | CI runs it only as root, like the other tests that mount. |

## New tests that could hang or fail by chance

| test | risk | verdict |
|---|---|---|
| `TestSmallPaymentsPassAFlood…`, and the case of four shards | With `AFLOAT_REAL_CLOCK`, they used real sockets on the fake clock. | **Both hung** when they were run so. Their author had mended that meanwhile, in f1417d51. |
| `TestAHostThatRestartsInMidComparisonIsComparedAfresh` | It restarted a host under a `sync.Once`, so a second request would have stopped the fake clock. | No hang was seen. It now uses `testenv.Once`. |
| `TestASlowHostDelaysOnlyItsOwnCellInEveryKindOfRollout` | On the real clock, two hosts must finish within the patience that the held host has. | A bound on real time. It and eight other tests of `fleet` passed three runs each with the race detector, on busy cores. |
| `TestForksThatGetNoProcessorAreMadeAgain…` | Its second rehearsal has real deadlines. | They are the product's, as in that package's other tests. It was not run. |
| tests that wait inside `OnEvent` | The controller holds a lock meanwhile. | Sound, since that is a `longLock`. Ten tests of waves, early readings and comparisons passed twenty runs each. |
| the three tests of `redial_test.go` | One sleeps inside a connection's write. | They passed forty runs. |

## Promises

The numbers are those of the list at 23a0a9ec. `docs/concepts/promises.md` and the fault model gained no exception, and that for a hung `Query` became narrower.

| promise | what has changed | verdict |
|---|---|---|
| 84, 103, 788: no restart costs a majority | Waves overlap. | They hold. A host waits for all its peers of earlier waves, and is checked as before. |
| 270: a canary, and then waves, within `--limit` | Without `--soak`, several waves and zones are in progress. Five times `--limit` hosts, and the next peers, take snapshots or read ahead. The canary can differ from the plan's. | **Narrowed.** The limit bounds restarts and migrations only. With `--limit 1`, six hosts of nine took snapshots before the first restart. |
| 773: a rollback undoes all while a group has two old replicas | One copyset can finish while others are in their first wave. | It holds, but **without `--soak` there is no longer a moment at which it covers the whole fleet with most hosts upgraded.** The manual advised watching at that moment, and now says what that needs. |
| 7, 742, P4: the mirror is read back and compared before a switch | A rollback may rely on a reading that is 15 minutes old. | True as worded. **The stronger rule of the internals, that a switch trusts nothing read before its request, no longer holds.** Damage in those minutes is met after the switch. |
| 242: nothing deletes the mirror while the authority has known damage | A drop or a commit does not read shared snapshots. | It holds: after the scrub had found damage in a shared snapshot, a drop was refused. **That the authority is proved complete first no longer holds.** Unknown damage waits for the scrub, though the mirror had no sound copy of it either. |
| 43, 66, 237: checksums of `group checksum`, `verify` and `migrate` | Nothing. | They hold, and are still SHA-256. |
| 64, 134, 503: damage and differences are found | Restores, a switch's shared snapshots and comparisons take an XXH3-128 first. | They hold against faults. Equality now rests on 128 bits of a hash that does not resist chosen collisions. Only a difference gets the SHA-256. |
| 769: probation ends once the replicas have matched the others | As few as two peers are asked. | **Narrowed.** A spared peer that differs is found only by the patrol or the commit. |
| 741, 227: a copy yields to the log's syncs | A rollback reads unpaced on a host that can be spared. | They hold, since copying is still paced. The pacing returns up to 5 s after a peer fails. |
| 421, 423: no replica waits for a fork, and forks keep to their bounds | Starved forks run again at the hosts' priority. | **Narrowed.** They then take processors from replicas. The bound's row in the internals has gained that exception. |
| 174, 799: a dead host is repaired after five minutes | `grow` holds the lock. | It now waits for `grow` too, as for any other controller. |
| 30, 707: a fleet serves by itself after a blackout | Hosts that restart on a caught build wait for an operator. | **Narrowed,** in favour of 13 and 134. |
| 40: only an operator's certificate changes the fleet | Any host's certificate can have every host note a build as caught. | **Narrowed.** That does not stop a running host, but hosts that later start on that build can wait. |
| 491, 494: the archiver goes on, and stops no write | It fences a fleet that has gone back. | They hold for a stall. An archiver can now stop a fleet with no operator's order, in favour of 15. |
| 17, 77, P5: a pause of two election timeouts at most | A starved leader on busy cores takes up to 2.7 s. | Still broken there, and listed in the known issues, **but with no test that is expected to fail.** |

## False sentences

| page | it said | now |
|---|---|---|
| `concepts/upgrades.md`, `reference/limits.md`, `reference/known-issues.md` | A commit reads the whole store. | Corrected. |
| `internals/store.md` | A switch trusts nothing that was read before it was requested. | Corrected. |
| `internals/arguments.md` | The authority must be a complete copy before a mirror is deleted. | Corrected. |
| `operating/rollout.md` | The canary is compared with the others. It did not mention the overlap. | Corrected. |
| `operating/comparing.md` | Watch while two zones still run the old build. | It says which flags that needs. |
| `internals/comparing.md` | Service is judged between waves and during soaks. | Corrected. |
| `internals/edge-cases.md` | Between commits, only `group checksum` compares replicas. | Removed. It was false before. |
| `README.md` | A plain `forward` takes "one host, then a zone at a time". | Left to the page's owner. It is true only of a fleet of one copyset. |
| `results/README.md` | Hashing takes 0.9 CPU seconds a GB, on every replica. | Left to the page's owner. That is the SHA-256, which a rollout no longer takes between new hosts. |
