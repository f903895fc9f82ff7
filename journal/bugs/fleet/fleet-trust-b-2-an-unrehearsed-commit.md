# A commit went on when its rehearsal had tried nothing

**Found by** a tester of rollouts, on real processes. The idle fleet and the large group were known before.

**How it showed.** The hosts had no writable temporary folder, as in the Kubernetes recipe, and the next level panicked. `commit --yes` printed "Nothing was rehearsed", and committed. Most writes then failed, with no way back. An idle fleet, large groups, or a program without `replay.Main` had the same effect.

**The cause.** The commit refused only on a fault that was found. No evidence counted as a pass.

**The fix.** The commit needs a run of some rule of each kind whose level rises (`Report.Passed`). An idle fleet's forks repeat the last commands of their logs (`rehearsal/recent.go`). A host that cannot make forks is an error. The pods have an `emptyDir`. [The design](../../design/rehearsing-an-idle-fleet.md) has the reasons.

**The tests.** `TestAnIdleGroupIsRehearsedOnItsLastCommands`, `TestAnIdleGroupWithoutALogDoesNotPass`, `TestARehearsalFailsWithoutATemporaryFolder`, `TestTheCommitOfAnIdleFleetRehearsesItsLastPayments`, `TestACommitThatCanTryNothingNeedsAFlag`, `TestAnIdleFleetIsRehearsedAfterItsLogsWereCompactedForAnotherBackend`, and the finder's script.

**The cost.** An idle fleet's commit makes forks, as a busy one's does. A migration to another backend copies up to 128 more entries of each log while a level is pending. Some commits need `--no-rehearsal`.

**What is left.** A changed result still fails no rehearsal without an invariant, and queries and commands that only the new level accepts are not run.
