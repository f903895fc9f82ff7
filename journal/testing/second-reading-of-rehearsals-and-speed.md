# Second reading: the changes after the last losses, and those for speed

The reader wrote none of these changes.

## What the last run of CI had found

| change | verdict |
|---|---|
| `TestAHostThatHasNoDirectoryLeadsNoGroup`, with `ignoresIntroductions` | As strict. The hook only keeps the test's premise true: that the host has no directory. Both waits are unchanged, and the second still needs the directory to come by the join address. It is an unexported field, so no user can set it. |
| `TestARecoveryKeepsFilesThatAreAheadOfEveryLog`, with `AcceptOld` | As strict for its subject: the recovery must still end with the count that only the files hold. It tolerates the same `ErrUnconfirmed` as `Accept` did. It no longer shows that plain `Accept` takes this disk, which depended on a race and was never promised. |
| Three tests of the kit run without the race detector in CI | Weaker in CI: a race that only they reach is now found by `make test-full` alone. Their limits and assertions are the same. That one of them made no progress under the detector was not traced. |
| A leader on probation resigns for a trusted voter (`trustedHeir`) | Safe. It ends in `resignFor`, as the rule for failing writes does: the leader steps down, and the heir stands in an ordinary election. It changes nobody's vote or count, and the heir itself refuses unless it is proven. |

The rule can cost time in three ways, none of which is worse than the wait for ever that it ends:

- It does not look at the heir's standing. An heir that is stale or unproven does not stand, so the group has an election by timeout, and perhaps the same leader again, once for each timeout.
- It cannot tell a commit that is slow from one that is impossible. With commits of over an election timeout it resigns where it would have handed over.
- A full disk hides a probation in the reported fitness. Such a leader does not resign, and such a follower can be named, and then gives out nothing either.

The simulator has no probation, so only `TestALeaderOnProbationThatCannotCommitResignsForATrustedVoter` and the torture exercise the rule.

## The later changes

| change | verdict |
|---|---|
| [flakes-123](../bugs/flakes/flakes-123-a-table-that-a-compaction-had-just-begun.md), an empty table is not damaged | Stricter. An empty file has no bit to turn, every other table is hit as before, and the test can no longer pass with none. |
| The metrics test's `Options.Service`, and `startStormOf` | Stricter: three more series are asserted, and nothing was removed. |
| [One admission](changed-checks-one-admission.md) | As strict. The three tests that were expected to fail have the same text, and three more cases of overload run. The row of `TestVerdictsOnALeader` states the new rule, with an exact time as before. `TestWritesThatWaitOnlyForTheNextRoundAskForItAtOnce` sets one more field in its set-up. |
| [The kit's runs](changed-checks-kit-runs.md) | As strict. The smaller cache keeps the test's own guard of ten write-backs, which was not lowered. |
| [The mutant of the copy](changed-checks-path.md) | It plants the same bug. That its test still catches it was not run by this reader. |
| [The archive's](changed-checks-archive.md) | As strict. The test waits for its premise, and the stage's judging has only moved. |
| The test of a migration in a move | Its schedule changed so as to reach one more case, and no assertion changed. `TestOverlappingCuts…`, which is as new, went from 90 cuts to 24, so it tries less. |
| The anchored blackouts | The stages without anchors demand what they did. |
| [flakes-124](../bugs/flakes/flakes-124-a-status-of-several-instants.md), the test of rot | As strict. It waits for both of the things that it demanded, and fails if they never come together. |
| [fleet-120](../bugs/fleet/fleet-120-a-dispute-blocked-its-own-rollback.md), a drain and a leader on probation | Safe: a drain only decides when a host may stop, which any host may do. If a drain ends between two attempts at a transfer, that costs an election. |

## The shared flush on ext4

A batch's copy is written out with `sync_file_range`, and relies on the flush of the log's `fdatasync`. The reader looked for a copy that needs metadata, and found none: a write counts as an overwrite only up to a length that this run has written and synced before, so never in blocks that were merely allocated.
The write-out ends before that sync begins, and its error is reported. `switch-cuts` and the payments' stages ran on it, on the rig's disks, which drop whatever was not flushed. The rule rests on ext4 flushing for every `fdatasync`, which is its behaviour and no documented promise of the call.

## The rig's stopping of a host

Another reader, who did not write it, read the change to `standStill` in `test/promises/faults.go`. It is as strict: a disk is still copied only while every thread of its host is stopped, and the new wait only ends one that could never have ended.
