# The simulator blamed a machine in memory for deleting files (core-12)

**How it showed.** Seed 81073392 at b84169b: "host 3 deletes the files of group 4 without cause", just after that group was dissolved.

**The cause** is the observer. Group 4 kept its state in memory, and the storm had put another group's unstamped files in its place on host 3's shelf. The engine never opened them, and rightly closed the machine as removed.
The observer took any machine that has data and no stamp for one that is open on such files, and a machine in memory never has a stamp.

**The fix.** That one clause applies only to the kind that opens files. [The check was changed](../../testing/changed-checks.md#files-of-a-group-in-memory).

**The test.** `TestTheEndOfAReplicaInMemoryIsNotTakenForADeletionOfUnstampedFiles` fails with the same words without the fix. The seed passes with it, on an unchanged engine.

**The cost.** None.

**Attack.** Someone else read the clause and its script, and agrees that it was the observer.
