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
Under the load of `TestAMigrationEndsThoughClientsKeepTheProcessorsFull`, on a busy machine, one `rollout back` took 70 s, with no error at a client. That test itself still fails: the canary now switches, but five hosts take more than its 90 s.

**Cost.** The host's replicas lag during a sprint, and have taken up to 30 s to catch up under that load. Their groups have a spare less meanwhile, and a rollout may halt for that. Requests that wait for those replicas may be refused.
A group that needs the host is slowed: with two voters and a forced sprint, the slowest pipeline took 2.3 s, and none failed. In the run back without compaction, five pipelines were cut short with `not run`; that was not traced.

**Left.** Credit cannot slow a group that has no other voter, or thousands of groups that each send one entry at a time. Nor is one sprint enough for a large state on a full host. After the switch, the way back can fall behind under such load
until it is asked for. Then lessen the load, or [go back offline](../docs/storage.md#going-back-without-the-new-release).

**Attack.** Someone else found that a host sprinted under next to no load, since what is left is an estimate, which grows as the mirror comes to longer entries. Its replicas then lagged for nothing.
A sprint now also needs writes of a sixteenth of the mirror's work (`TestASwitchThatTheWritesDoNotHoldUpLeavesTheCreditAlone`, which failed before).
