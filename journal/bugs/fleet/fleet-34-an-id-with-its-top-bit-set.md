# fleet-34: a recovery stopped the last replica of a group whose id is 2^63 or more

**Found by** an independent test of leads from a reading of the code, on real processes.

**How it showed.** The recovery failed with "a forced recovery has given this replica up", and could not be repeated. A reservation for group 1 would also have stopped group 2^63+1, once that had been recovered.

**The cause.** Reservations were listed in the record under `group | 1<<63`, which is another group's record, or the group's own.

**The fix.** All reservations are listed under 0, which no group can have. An incarnation's low half says whose it is. The old keys are still read.
A field of its own would be dropped by a replica of the directory on 93481c62, whose checksum would then differ.

**The test.** `TestGroupsWhoseIDsDifferInTheTopBitAreRecoveredApart` failed without the fix.

**The cost.** The command of 93481c62 does not see the new reservations, so it orders its run after one that was cut off by the survivors that answer, and by the clock.

**What is left.** That command still has the bug. A replica that it has stopped so is recovered from as the runbook says of any that was given up.
