# A stray store stopped a group that had one voter down (core-5, app-6)

**How it showed.** Host 3 of three was dead. Host 2 started once on the wrong folder, or an old copy of it ran for a moment elsewhere. Hosts 1 and 2, both sound, then served nothing until host 3 returned.
The same happened after an undo of stale take-ups, if one host had lost its power just as another came back stale.

**The cause.** A Rejoin counts from its append, and takes its standing from the host's real store. The leader appended one that kept its seat with no check, and for a new seat counted voters that had been dead for any time in its term.
Without the real store the entry could never be committed.

**The fix.** Every Rejoin waits until a quorum has answered a round of heartbeats that began after it became due, and each of those has synced what was committed a moment ago (`couldCommitRejoin`). It uses the rounds that reads use.
To ask only that the quorum has answered within an election timeout mends the first case and not the second.

A voter that dies in the round trip between its answer and the entry can still leave the Rejoin uncommitted, and so can one whose disk hangs while the group is idle. The group then waits for that voter. No rule can exclude the first.

**The tests.** `TestAStrayStoreDoesNotStopAGroupThatHasOneVoterDown`, `TestAStrayStoreDoesNotStopAGroupThatHasJustLostAVoterOrItsDisk`, `TestAStrayCopyDoesNotStopAGroupThatHasOneReplicaDown`,
`TestOneStartOnTheWrongFolderDoesNotStopAGroupThatHasOneReplicaDown` and `TestUndoingTooManyTakeUpsAfterARebootBringsTheGroupBack`. Without the fix the group serves nothing until their limits, and with it at once.
The seats model still appends a Rejoin without waiting, which allows more schedules, and so covers the safety of this.

**The cost.** A replica is proven one round trip later, and each Rejoin costs a round of heartbeats. Not measured. No format changes.
