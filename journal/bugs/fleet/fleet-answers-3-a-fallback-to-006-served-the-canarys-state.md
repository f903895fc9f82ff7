# fleet-answers-3: a fallback to 0.0.6 served the canary's state

**Who found it.** It was a known issue, from reading. The script `trust/13` first showed it: 5 of 20 deleted keys were read again.

**How it showed.** A faulty canary never leaves probation, and takes a snapshot. It crashes, and its supervisor starts 0.0.6 again. That version restores the snapshot, leads, and answers from it.

**The cause.** The evidence is a note, which 0.0.6 does not read. A crash leaves no time to void the snapshots, and the supervisor knows nothing of stores.

**The fix.** Below protocol level 3, where 0.0.6 can still run, a replica on probation puts off the snapshots that nobody has asked for. The old build then finds its own snapshot and the log, and computes its own state and replies.

| not chosen | why |
|---|---|
| Store void snapshots on probation, which 0.0.6 refills | The replica would keep neither its state nor its log on disk, but count in the quorum. |
| A snapshot that is void only to other builds | It is a new format. |
| No bound on the log | A rollout can stay halted for days. |

**The cost.** During a long probation in a fleet that is not committed to level 3, a log grows up to 32 times as long, and a restart replays it. The default probation lasts seconds.

**What is left.** The canary still takes a snapshot after that much log, on a filling disk, or when an operator or a migration asks for one. A state machine's own files are always the canary's. So is all that a build computes after it has passed.

**The tests.** `test/scenario/fallback_test.go` and the script. `TestAFallbackFindsNoStateOfACanaryThatWasAskedForASnapshot` is expected to fail.
