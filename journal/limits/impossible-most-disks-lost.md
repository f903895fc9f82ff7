# Most of a group's disks are lost, or put back, at once

**What happens.** A write is saved once a majority has it, and need be nowhere else. If just those disks are destroyed, the group stops until an operator recovers it. If they are put back to an earlier state and boot,
the group goes on without the write once every voter answers, and status is healthy.

**The risk.** Saved writes are lost, in the second case in silence. That breaks promises 14 and 15. Never restore the disks of most of a group's hosts while you still need what was written since.

**The argument.** No copy of the write is left, so nothing can bring it back. Nor can the group always refuse to go on: each disk is what it would be had the power failed before the write was sent, and after such a blackout it must serve.

**What was tried against it,** by someone who had not written it.
- *Putting back all disks but one, which has the write.* Nothing is lost, for three and five voters, whichever is the one, and whether it rebooted or not. Old disks count only with every voter, and that one refuses them. So a voter of their own logs that still has the write saves it.
- *Saving a write only on every voter* would make that all the disks. But one replica that is down would then stop writes.
- *A witness outside the disks,* such as the directory or a client's last index, could turn some silent losses into a stop. It holds no data, and may have been put back too.
- *Less than a majority.* The argument reaches further than it said. Disks from when the group was smaller judge by the voters of that time, so two of five can be enough ([core-10](../bugs/core/core-10-old-disks-of-a-smaller-group.md)).
  So can three of seven, with no other voter's help, if those were once all three.
- *The survivor's memory.* A voter that has not restarted may have heard of a commit that it lacks. It used to help to elect a leader without that entry.

An archive does tell the two runs apart, and its archiver [now fences the fleet](../bugs/fleet/losses-5-the-archive-followed-a-fleet-that-went-back.md). So does a restore [into new folders](../bugs/core/losses-13-copied-stores-passed-for-a-blackout.md). [Three more ideas](the-lost-writes-that-are-left.md) fail.

**Verdict.** The loss cannot be mended (`TestAWriteSurvivesThoughEveryDiskThatHasItIsPutBack`, `TestTwoOldDisksFromWhenTheGroupHadThreeVotersLoseNoWrite`).
Both are expected to fail. But [a voter that has heard of a later commit](../bugs/core/core-13-witnesses.md) now stops the group, and says so.
