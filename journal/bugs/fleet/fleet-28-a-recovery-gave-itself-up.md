# fleet-28: a recovery gave up its own result

**Found by** an independent tester who attacked [core-62](../core/core-62-an-unrecorded-survivor.md)'s fix, on real processes.

**How it showed.** A group had once been recovered by ea7e7c7, which keeps no record. It was recovered again, from an older backup, and the two hosts that were named as dead woke in the midst of that. The command succeeded, but on their history, and a write to the new one was gone.

**The cause.** The driver recorded the recovery, and then moved the group by a copy of the directory from before that. So it took the other history for an unrecorded first recovery, and recorded it as the last.

**The fix.** It reads the directory after it has recorded. The move then refuses the other history.

**The test.** `TestADriverKnowsOfTheRecoveryThatItHasRecorded` failed without the fix.

**The cost.** One more read of the directory.

**What is left.** The woken hosts go on serving their history, as core-62 says of any that the record lacks.

**Attack.** The same tester ran the case again five times, and the write stayed.
