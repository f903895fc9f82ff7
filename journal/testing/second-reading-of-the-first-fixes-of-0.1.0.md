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
