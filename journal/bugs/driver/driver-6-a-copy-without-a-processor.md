# driver-6: a migration did not end while clients kept the host's processors full

**Partly mended.**

**How it showed.** Five hosts and eight go-redis callers shared two or three cores, and sent some 150,000 `INCR`s a second. `rollout forward` was still copying its canary after 230 s, and `rollout back` had not
switched its first host after 45 s.

**Cause.** Not pacing: the mirror spent about 95% of its time in its steps, mostly runnable, and the rest in `Yield` and the budget. The host had 0.37 of a core. The mirror got a fifth of that, and Pebble's compactions
a quarter. So it copied 4 MB/s, as much as was logged, and never came to verify.

**Fix** (`internal/store/credit.go`). If a switch is pending and the mirror has worked for 3 s without gaining, the host *sprints*. It gives up its leaderships, and halves its leaders' credit every 250 ms, down to
256 bytes. It also has long logs compacted, since what a sprint keeps away comes afterwards. A sprint ends with the switch, after 12 s, or 2 s after the mirror's last step. The next waits for 20 s. The writer never waits.

**What failed.**
- The writer sleeps for 200 ms before each batch, and the logs are compacted every 3 s. The batches only grew, and seven holds in a row gave up.
- A credit that follows the mirror's gain, down and up. It hovered, the replica lagged for over 30 s, and the rollout halted for the lost spare.
- A sprint without compaction. One was too short for a backlog of 240 MB.

**Tests.** `TestASwitchGetsAheadOfALeaderThatWouldSendMoreThanTheMirrorCanCopy` and `TestAMirrorThatHangsIsPausedOrNeverGainsDoesNotKeepTheCreditLow` fail without the limit. Neither covers the compaction, or the shard's passing the credit on.
`TestAMigrationEndsThoughClientsKeepTheProcessorsFull` still fails in many runs: see the measurements below.

**Cost.** The host's replicas lag during a sprint, and have taken up to 30 s to catch up under that load. Their groups have a spare less meanwhile, and a rollout may halt for that. Requests that wait for those replicas may be refused.
A group that needs the host is slowed: with two voters and a forced sprint, the slowest pipeline took 2.3 s, and none failed. In the run back without compaction, five pipelines were cut short with `not run`; that was not traced.

**Left.** Credit cannot slow a group that has no other voter, or thousands of groups that each send one entry at a time. Nor is one sprint enough for a large state on a full host. Then lessen the load, or [go back offline](../../../docs/operating/disks.md#offline-rollback).

**Attack.** Someone else found that a host sprinted under next to no load, since what is left is an estimate, which grows as the mirror comes to longer entries. Its replicas then lagged for nothing.
A sprint now also needs writes of a sixteenth of the mirror's work (`TestASwitchThatTheWritesDoNotHoldUpLeavesTheCreditAlone`, which failed before).

**A sprint that came late.** What a backend reads again for its next start counted as a gain. Pebble reads each new table so, and the writes thus hid their own strain for up to 20 s.
Only what exceeds twice the writes counts now (`TestReadingAgainWhatWasJustLoggedIsNoGain`, which failed before).

**Is the sprint worth its cost?** `rollout forward` under the load of that test, which is also the "rollout under heavy pipelines" that once took over three minutes. Each run had two cores of a busy VM, and 60,000 to 115,000 `INCR`s a second.

| | runs |
|---|---|
| no sprint, with holds of up to 200 ms or 1.6 s | the canary had not switched after 150 s, in both |
| the sprint as it first was | 134 s |
| with that mend | 66, 68 and 90 s; once the canary's way back [fell behind for good](driver-24-a-way-back-left-behind.md) |
| with that mended too | 79 and 80 s; three were cut off at 110 s, at the fifth host or after it; one halted, since the canary had not caught up 30 s after its switch |
| a hold of 1.6 s before any sprint (not kept) | 61, 61, 82 and 106 s; once the way back fell behind |
| three compactions, each with such a hold, before any sprint (not kept) | 73 s; one was cut off at 120 s; one halted as above |

So it stays: without it a host under such load switches in neither direction. No command failed going forward. `rollout back` took 81 and 93 s, and 8 and 2,669 of some five million commands failed, which was not traced.

**The commands that fail (known-62).** The test's load was run with its errors printed, three times on a busy machine. Up to 55,520 commands failed in one direction, and in one none did.
Each was `ERR not run: its turn did not come before the client would time out`, or was refused behind a failure in its slot. None had an unknown outcome.
So a pipeline of up to 16,000 commands takes over the 3 s that a door gives go-redis (service-7), once a migration takes its share of two cores. It happens going forward too, and before admission had deadlines as well as after. Not mended.
