# driver-31: after `rollout back`, a restart brought the abandoned release back

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** The disk of the supervisor's `--state` was full. `rollout back` succeeded, and status was healthy. At a later restart of the unit, that host ran the new release again.

**The cause.** A failure to remember the release was only logged.

**The fix.** The supervisor writes over the old file if it cannot make a new one. If that fails too, it tries again each second while that release runs.

**The test.** `TestTheWayBackIsRememberedOnAFullDisk` and `TestAReleaseIsRememberedOnceThereIsRoom` failed without the fix.

**The cost.** None.

**What is left.** If the file cannot be written at all before the supervisor ends, only its log says so.

**Attack.** Another tester rolled real hosts forward and back with a full disk, with no free inode, and with a read-only folder. It held.
