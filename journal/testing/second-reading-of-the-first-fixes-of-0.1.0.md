# A second reading of the checks that the first fixes of 0.1.0 changed

The reader is a model that wrote none of these changes. It read every hunk that removes a line from a test, a planted bug or a script. Changes that only follow a function's new arguments are not listed.

| check | change | as strict? |
|---|---|---|
| the control in `test/powercut/two_writes_linux_test.go` | It used to mislabel a growing write as an overwrite. That label is gone, so it now leaves the second sync out itself. | Yes. It loses the same write at the same offsets, and the main test has four cases where it had two. Both passed three runs of three. |
| the script `user/5` | It gives `--no-compare`, since a group that hangs has stored no state, and the rollout now refuses without the flag. | Yes for its bug: the rollout must still succeed, and the group serve. It passes. Its control, a panic, now has the flag too, though it needs none; `user/1` covers a panic without it. |
| `TestAVoterThatIsAddedBeforeItRunsIsStagedAndLaterPromoted` | `AddVoter` must fail, where it had to succeed. | Yes. The old demand was the bug, and the staging and the promotion are checked as before. It takes any error, so it could name the one that it means. |
| `TestAGroupWaitsForAStateOnProbationUntilItsOperatorTrustsThat` | A fresh client ends the probation. | Stricter. |
| `TestARehearsalSaysWhyItHasTriedNothing` | It also checks whether a commit may go on. | Stricter. |
| `TestAnIDIsRememberedUntilItExpires` and two tests of the horizon | An id may be kept longer, by the longest call. | **The bound on expiry is looser,** by up to an hour, which is the fix's stated cost. The bound on remembering is the same. |
| `TestACallerThatLeavesAPackIsToldTheTruthAndHarmsNoOther`; three tests of `kv` | They demand an unknown outcome where they demanded a refusal. | Yes. Each still demands one exact answer, and the old one was false if an earlier call had run. |
| the torture's witness and the promise checker's load | They read an attempt's own refusal out of the new `UNKNOWN`. | Yes. Without that, these attempts would have become unknown, which excuses more. Neither checks the new wording, which `record/14` does. |
| `TestTimeNeverGoesBackEvenIfEveryClockDoes`, `TestTwoClocksThatDisagreeGiveNoTimeIfNobodyCarriesIt` | The hosts restart together, so that none carries the time. | Yes. That keeps the clocks' fault in force. Without the restart the second case must now be served, which a new test demands. |
| `TestAnArchiveIsPrunedByAgeAndAFenceEndsIt` | The writer stops before the fence, since a fenced fleet refuses it. | **Slightly weaker:** the fence no longer meets an archiver that has new writes to store. The scripts `restore/8` and `record/12` still write after a fence. |
| the harness of package `fleet` | It sets `hostsCannotFork`, so its commits go on without a rehearsal. | As strict as before, but **only `fleet/rehearse_test.go` and the tests of real processes meet the new refusal.** The switch is in the product's code. |
| `TestAKindThatCannotBeComparedRollsWithoutAnAlarm` | It became three tests: an undeclared kind now halts its canary, and goes on with `--no-compare`. | Stricter, since the old demand was the bug. One assertion is lost: that a kind with a checksum gets no notice of "could not be compared". Its rollout would now halt, so that is implied. |
| `TestSnapshotsThatDifferInOneGroupProveNothingInAnother` | It demands that halt. | Yes. The notice and the health are checked as before. |
| `TestAHostThatHasNoDirectoryLeadsNoGroup` | It became two tests, since a host on a new disk now yields by probation. | Yes. The first keeps the old rule by erasing only the directory's copy, and the second keeps the old fault. |
| `TestAComparisonFromBeforeARefillSetsNoReplicaAside` | Host 3 has its other build from the founding on, since a restart on it now begins a probation. | Yes. No assertion changed. |
| `kit/shape_test.go` | A field tagged `-` became one named `-`, since the former is now refused. | Yes. |
| `TestALongPipelineOfGoRedisGetsNoError` | It imitated go-redis on a bare socket, and now uses the wrapped library. | Yes. It has the same 1,000 slow writes and default options, and demands that they took over 5 s. |
| `TestTheBaselineOpensNoStoreDuringARestoreAndEachAfterIt` | Version 0.0.6 must refuse each store amid a restore, where some read had to fail. | Stricter, for hosts that know of the restore. The test now waits until all do, so it no longer meets one that has not heard yet. |
| `TestADenseHostReplaysItsShortLogsWithoutLoadingEach` | It does not count reads while the store opens, since the store now checks its last two batches. | **Weaker** as first changed: nothing bounded those reads. They have since been bounded by the groups of two batches. |
| promise 422, "an idle fleet commits without a rehearsal" | It no longer holds. | The old behaviour was the bug. No stage checked that half. |
| three planted bugs in the rollback | They were moved to the changed line. | Each removes the same guard, and now also the check of an unread copy. Their checks were not run again. |

## Changed by the reader, for someone else to check

| check | change |
|---|---|
| `TestSomeSurvivorCanRecoverAGroupWhoseLeaderDiedInAChangeOfMembers` | Its set-up waited for an entry that removes the leader, which now first demotes it. It waits for that one, and shows its bug again: both survivors refuse. |
| two tests of slow leaders in `internal/replica/partly_known_test.go` | Deleted. `slow_leader_test.go` has the same bodies without the skipped cases. |
| the stage `readiness` | The operator accepts a restored or emptied store before the next host goes down, as promise 78 requires. It passed its one run. |
| the stage `behind-doors-passwords` | It reads the proxy's metrics with TLS and the password. It now runs to its end, and **failed its one run** on promise 114: two pipelines lost their connections while the password's file was emptied and half written. That was not traced. |
| the scripts `clients/6` and `review/10` | They take the redis-py that the tests install, where they needed a variable. |

## A further reading, up to commit b6af6387

Another model, which wrote none of these changes, read the later ones, those in the table above, and the six tests of 0.1.0 whose names are gone. It ran nothing, and its verdicts are model-labelled. No existing script or planted bug changed after 2ca76746. Changes that only follow new arguments or split a helper are not listed.

| check | change | as strict? |
|---|---|---|
| the stage `readiness` | After a restored or emptied store, it waits for a healthy status and accepts the store. | **Weaker.** The acceptance is needed. But in those two rounds the next host no longer goes down as soon as `/readyz` allows, so a spoiled host that is ready too early could pass. Accepting just before the next disk is lost would keep that. |
| `TestOnlyASoleVoterWhoseTwoClocksAgreeDoesWithoutOtherHosts` | The monotonic clock jumps ahead, where the wall clock did. | **Weaker.** The old case is now served by design, with the carried time. No test of the package checks that time for a sole voter; the new test of jumping wall clocks has two hosts. |
| `TestABacklogOfTimersIsReadInFewScans`, now `TestABacklogOfTimersSortsNoOtherChanges` | No other change may be sorted, where 20 scans were allowed. It has 2,000 timers, where it had 50,000, and forces no write-back. | Stricter for other changes. **Weaker** for the timers' own index, whose scans nothing counts. |
| `TestAResultThatDiffersByChanceStopsNoGroup` | It writes through the old replica, with retries, where it read once from a new one. It is no longer expected to fail. | **Weaker in one demand:** the new replicas need not answer. That is sound, since they may be the faulty ones. The 5 s are the same, and the write, the halt and the rollback are new demands. |
| `TestADatedIDNeverRunsTwice`, now `TestAnExpiringIDNeverRunsTwiceThoughKeepIDsIsRaised` | It follows the new call, and raises `KeepIDs` after the first attempt. | Stricter for the new bug, with an exact answer at each step as before. **Slightly weaker** otherwise: no case keeps `KeepIDs` constant, and the id that must be refused is 23 hours beyond the limit, where it was 30 minutes. |
| `TestHostsThatRestartOnTheBaselineDuringARestoreFoundNoGroup` | It was renamed `TestTheBaselineOpensNoStoreDuringARestoreAndEachAfterIt`. | Stricter in its demand, since 0.0.6 must refuse the store. **Slightly weaker** in its timing: the hosts were killed at once, and now only when all know of the restore. |
| `TestADenseHostReplaysItsShortLogsWithoutLoadingEach` | At most 128 reads are excused while the store opens. | Stricter than at the first reading: a store that read all 1,100 logs fails. **Slightly weaker** than in 0.1.0, which allowed none. |
| `TestAnArchiveIsPrunedByAgeAndAFenceEndsIt` | The writer runs at the fence again, and the archiver must end with `ErrFenced`. | Stricter, also than in 0.1.0. |
| the stage `archived-payments` | The archiver must have fenced its fleet. The stage undoes that, and then heals and checks the fleet. | Stricter. |
| `TestABackupWithCutsIsOneMomentForAClientThatWritesToGroupsInTurn` | It writes every 1 ms, where it wrote every 7 ms. | Stricter. |
| `TestAGroupWithoutAQuorumIsNamedAndTheOthersLogIsStillCopied` | It calls `AcceptBehind`, and checks which state machines are told. | Stricter. |
| `TestEachCommandFiresTheEarliestTimersThatAreDue`, `TestATypeThatWouldLoseAFieldCannotBeDeclared` | The first has write-backs among its commands, and the second more types. | Stricter. |
| `TestAKeyThatHasMovedDoesNotNeedItsEarlierGroup` | The earlier group's replica knows of no move, where it was up to date. | Stricter. |
| the walk in `fleet/trust_sweep_test.go` | While a host is on probation, it always stops the one that leads most. | Yes. The limit and the demand are the same. It gives up a random victim in those states for the likeliest to stop a group. |
| `TestOneOldReplicaAloneHaltsTheRolloutAndRefillsNothing`, `TestTheLastRightStateIsNotSetAsideWhenTheNewBuildComesToItsHost` | The host restarts by hand, since a rollout now halts before that. | Yes. No assertion changed, and `TestOldReplicasAreComparedBeforeTheLastTwoAreRestarted` demands the earlier halt. |
| `TestTheOldBuildRefillsWhatACanaryHasLeftThoughAPeerWasDownAtFirst` | It erases the note of the probation. | Yes, for the path that compares. The new path, with the note, is met in `TestNoRetryGetsAReplyOfABuildThatNeverPassed`, but with every peer up. |
| `TestNeitherAPlainForwardNorACommitDowngradesAHost` | It waits for health before the commit that must succeed. | Yes. Every refusal is demanded as before. |
| `TestAPipelineCountsOnceThoughItsRepliesAreTooLargeForTheLink` | It sets `ContextTimeoutEnabled`. | Yes. That keeps the timeout in force, which the wrapper would now renew. |
| `TestAHostWhoseDatabaseFailsStopsAndIsMendedByARestart` | Writes fail with `EROFS`, where they failed with `ENOSPC`. | Yes. A full disk must no longer stop a host, so the test needs another fault. |
| `TestSomeSurvivorCanRecoverAGroupWhoseLeaderDiedInAChangeOfMembers` | It waits for the entry that demotes the leader. | Yes. The demand is the same, and it is expected to fail with "both refuse". |
| `TestALeaderWithASlowLinkDoesNotSetItsGroupsPace`, `TestALeaderWithAMildlySlowDiskDoesNotSetALoneWritersPace` | Deleted. | Yes. The first two tests of `slow_leader_test.go` have the same loads and limits, skip no case, and need no build tag. |
| the stage `behind-doors-passwords` | It reads the metrics with TLS and the password. | Yes. No demand changed. This reading did not trace its failure on promise 114 either. |
| the scripts `clients/6` and `review/10` | They take the redis-py that the tests install. | Yes. Their loads and checks are the same. |
| `TestAWriteThatSharesAFlushIsLostUnlessItOverwrites`, `TestTwoClocksThatDisagreeGiveNoTime`, `TestAKindThatCannotBeComparedRollsWithoutAnAlarm` | The first is now `TestAWriteWithoutASyncOfItsOwnIsLost`, the second ends in `IfNobodyCarriesIt`, and the third was split. | The first table judges them. They were not read again. |

## Restored

A third model restored the checks that those readings called weaker. Nobody has read these changes a second time.

| check | now |
|---|---|
| the stage `readiness` | Every host goes down as soon as `/readyz` allows, as in 0.1.0. The restored store is accepted while the next disk's host is already down, and status need not be healthy for that. |
| `TestOnlyASoleVoterWhoseTwoClocksAgreeDoesWithoutOtherHosts` | `TestASoleVoterNeverFollowsAJumpOfItsWallClock` has the old fault, in both directions. After a jump ahead it demands the carried time, and after a jump back a refusal. |
| `TestABacklogOfTimersSortsNoOtherChangesAndEachTimerOnce` | It has both cases: 2,000 timers in memory, and 50,000 with a write-back before each scan. The index may sort each timer once in all, where 20 sorts of everything were allowed. |
| `TestAResultThatDiffersByChanceStopsNoGroup` | `TestAResultThatDiffersByChanceFailsNoReadOnAnyHost` reads once on each host, within the same 5 s, and checks the value. It needs protocol level 3: below that a replica on probation cannot forward a read, and must not answer it. |
| `TestAnExpiringIDNeverRunsTwice` | It is back, with a constant `KeepIDs`. In both tests the id that must be refused is a minute beyond the limit. |
| the bound on an id's expiry | The old bound was the bug. But the test took its new one from the product's own function. `TestAnIDOutlivesKeepIDsOnlyByTheLongestCall` states it in numbers, from both sides, within 31 s, for three values of `KeepIDs`. |
| the harness of package `fleet` | The switch is gone from the product. The harness's commits meet the refusal, and then add `NoRehearsal` as an operator would. |
| `TestAKindThatCannotBeComparedRollsWithoutAnAlarm` | Its three successors had lost two demands, and have them again: a kind with a checksum gets no notice, and a kind whose snapshots agree by chance can be committed once it declares that. |
| `TestTwoClocksThatDisagreeGiveNoTime` | Both successors restart a host, so none had its very fault. `TestTwoClocksThatComeToDisagreeGiveTheTimeThatTheirHostsCarry` does, and demands the right time where that test demanded a refusal. |

A third model compared two of the removed tests with their successors. `TestAWriteWithoutASyncOfItsOwnIsLost` is as strict: the old test was only a control, for a flag that is gone, and the main test has all of its cases and two more. The other had lost its timing, so `TestHostsThatRestartOnTheBaselineDuringARestoreFoundNoGroup` is back beside its successor. Its reader now tries every host, since one that refuses its store has no port.
