# core-66: just after an election, a change left the group to voters that had no state

**Found by** an independent test of the library, on real processes.

**How it showed.** One voter of three had lost its machine's files, and a change that removed the other two rightly waited. Leadership moved, the change went through at once, and the last copies of the state were deleted.
With no fault of a disk, a drain likewise promoted learners that were still restoring.

**The cause.** A member is healthy if it has applied what is settled, and a term begins with nothing settled. For that fifth of a second, a member that had applied nothing passed. A waiting change runs in just that window.
A damaged replica also asked only members for a snapshot, and so not a leader that had removed itself.

**The fix.** A change counts only members that have applied all earlier terms' entries. Status does not call a member healthy in that window unless it has come as far as the leader's snapshot. A damaged replica asks its leader too.

**The test.** `TestANewLeaderDoesNotLeaveTheGroupToAVoterThatHasAppliedNothing`.

**The cost.** The first change of a term may wait for one more heartbeat.
