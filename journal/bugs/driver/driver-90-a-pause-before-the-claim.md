# driver-90: a pause missed a commit that had not taken its claim

**Found by** the developer of driver-70, by reading.

**How it showed.** `rollout pause` said that no driver was at work, and a commit that had already begun then closed the way back. That took either the mark of an earlier pause, or a pause between the commit's last look and its swap. Forward, back and restart missed any pause during their plans.

**The cause.** The mark is one bit, the swap clears it, and nothing that the swap compares changed with a pause.

**The fix.** A pause ends by swapping the claim for a marked copy of itself, so it has an epoch of its own. That is an op which every build has: driver-70 guessed wrongly that a new level was needed.
A swap that is on its way then fails. Every plan and run of a rollout notes the claim first, and takes none that has been marked since. A pause that sees a new driver marks that one too, where it used to succeed.

A first version always took a new epoch. That superseded a driver whose output was merely not being read, so it could not see its restart through, and `TestADriverWhoseEventsAreNotTakenDoesNotHoldTheFleet` failed. A claim that is still held now gets a new epoch only from its second pause.

**The tests.** `TestAPauseStopsARunThatHasNotTakenTheClaimYet`.

**The cost.** One more read of the directory in each plan, and one more read and write in a pause.

**What was left** is [driver-100](driver-100-a-pause-that-a-commit-outlived.md).

**Attack.** A commit that began while the directory had no quorum noted no claim, and so took a later pause for an earlier one. It now goes by the claim that the directory's replicas report,
and without one, any mark stops it (`TestAPauseStopsACommitThatBeganWhileTheDirectoryDidNotAnswer`).
A pause could also overtake that first look, which takes seconds beside silent hosts. After a look of over a second, a commit now stops for a pause that is dated no more than 5 s before it began
(`TestAPauseThatOvertakesACommitsFirstLookStopsIt`). To stop for any mark would refuse every commit over a slow link. That rests on the operators' clocks, and the first pause of a killed driver's claim has no date.
