# A stray store stopped a group that had one voter down (core-5, app-6)

**How it showed.** Host 3 of three was dead. Host 2 started once on the wrong folder, or an old copy of it ran for a moment elsewhere. Hosts 1 and 2, both sound, then served nothing until host 3 returned.
The same happened after an undo of stale take-ups, if one host had lost its power just as another came back stale.

**The cause.** A Rejoin counts from its append, and takes its standing from the host's real store. The leader appended one that kept its seat with no check, and for a new seat counted voters that had been dead for any time in its term.
Without the real store the entry could never be committed.

**The fix.** Every Rejoin waits until a quorum has answered a round of heartbeats that began after it became due, and each of those has synced what was committed a moment ago (`couldCommitRejoin`). It uses the rounds that reads use.
To ask only that the quorum has answered within an election timeout mends the first case and not the second.

A voter that dies in the round trip between its answer and the entry can still leave the Rejoin uncommitted. So a leader that loses its quorum cuts its log before the first Rejoin of its own that it has not committed (`takeBackRejoins`), and until then sends none to a store that it displaces.
That is as safe as a crash before the entry was synced, since nobody else counts a leader's copy. Whoever has the entry may still commit it. `TestAStrayStoreDoesNotStopAGroupThatLosesAVoterWithinItsRejoin` served nothing without that.
The seats model holds with such cuts, and refutes `TAKES_BACK_COMMITTED`. `mutants/` has that bug, and the cut of an earlier leader's entry. The writes behind the Rejoin were not committed either, and end as after any change of leader.

**The tests.** `TestAStrayStoreDoesNotStopAGroupThatHasOneVoterDown`, `TestAStrayStoreDoesNotStopAGroupThatHasJustLostAVoterOrItsDisk`, `TestAStrayCopyDoesNotStopAGroupThatHasOneReplicaDown`,
`TestOneStartOnTheWrongFolderDoesNotStopAGroupThatHasOneReplicaDown` and `TestUndoingTooManyTakeUpsAfterARebootBringsTheGroupBack`. Without the fix the group serves nothing until their limits, and with it at once.
The seats model still appends a Rejoin without waiting, which allows more schedules, and so covers the safety of this.

**The cost.** A replica is proven one round trip and one sync later, and each Rejoin costs a round of heartbeats and one more write of the leader's state and of each proven follower's. Not measured.

**Attack.** A voter whose disk hung while the group was idle still passed for one that could commit, and the stray store stopped the group (the third case of `TestAStrayStoreDoesNotStopAGroupThatHasJustLostAVoterOrItsDisk`).
Now that round asks each proven follower for a sync, in the heartbeat's `LogTerm`, and its replies have `Reject` until that is done. Earlier builds ignore both, and count as before.

**A follower that is needed may have the entry,** among four or more voters. It refused every log without the Rejoin, and could not win without the displaced store (`TestAStrayStoreDoesNotStopAGroupOfFiveThatLosesASecondVoterWithinItsRejoin` served nothing).
Now the former leader's pre-vote says where it has cut its log, and such a follower cuts its own there, once it has asked for a timeout in vain, if what it cuts displaces a voter that has answered (`followTakingBack`). It must still be in that leader's term, so that no other leader has counted its copy.
The seats model holds with that step, and refutes `DROPS_IN_LATER_TERMS`; `mutants/` has the same bug. It costs one more timeout in that case. The mark is a value of the pre-vote's token, which earlier builds ignore.

**Left.** The voter that dies within the round trip still stops the group if the leader also dies or restarts within a timeout (`TestAStrayStoreDoesNotStopAGroupThatLosesAVoterAndItsLeadersProcessWithinItsRejoin`, expected to fail).
Only that leader knew that it had not committed the entry. Nobody else can tell this from a run in which it did, and the stray store and the dead voter went on to save writes. A change of members in plain Raft has the same window.

Rounds do not leak between terms or boots, since a peer's are forgotten with both. A voter that is full, parked or slow holds up a Rejoin only if it would hold up its commit.

**Second attack.** The leader did not try its own disk. If that hung in an idle group, the stray store still got its Rejoin, and the two sound voters served nothing (`TestAStrayStoreDoesNotStopAGroupWhoseLeaderHasADiskThatHangs`, which fails without the mend).
Now it makes the same write, at the same time as its followers. The rest held, by reading: a trial's reply names a round that a heartbeat of this term has brought, so it confirms no later read, and dialect 2 compares both fields before it calls a heartbeat a repeat.

The wait had also made status wrong. For that round and its sync every member was called healthy, though the Rejoin that ends a vouching or records a move was still to come. An operator who went by that could start an original too soon, and lose writes:
`TestAnOriginalIsNotProvenOnceItsCopyHasBeenVouchedForAndHasServed` of the root package failed in 11 runs of 39 on busy cores. Now a member whose Rejoin waits is not called healthy, and that test passed 48 times of 48, unchanged.
`TestAGroupIsNotCalledHealthyWhileTheRejoinThatEndsAVouchingWaitsForItsQuorum` fails without the mend.

**Third attack**, on those two mends. Both held, and each one's test fails without it. The leader's trial starts afresh with each term, so no round of an earlier leader makes it skip its write.
A member is called healthy again once its Rejoin is committed or no longer due. That was tried with each host moved, each other's disk hung for 0.1 or 20 s, and then freed or restarted (`TestAMovedStoreIsCalledHealthyAgainOnceItsRejoinNoLongerWaits`).
By reading, the wait lasts only while the others could not commit the entry; the fleet's driver waits as long, and Raft's own changes of members do not read that flag. No real rollout was tried.
One thing can mislead: while the disk of an idle voter hangs, status names the member whose Rejoin waits, and not that voter.

**Fourth attack**, on the taking back. A voter whose disk hung within the round trip still answered, so the leader kept its quorum and its Rejoin, and the group served nothing (`TestAStrayStoreDoesNotStopAGroupInWhichADiskHangsWithinItsRejoin`, which failed first).
A leader that has committed nothing for a timeout, and hears a proven voter that it has displaced, now steps down too. That costs one election for each such start.
The cut itself held with a write and a change of members behind the Rejoin, and a crash after each of the leader's pending syncs (`TestWhatALeaderTakesBackWithARejoinMayBeCommittedOrNotThoughItsDiskLags`).
By reading, a proposal ends only by what is committed, every backend's contract has a cut without entries, and the leader shows its log to nobody before the cut, so it is not taken for one that has [gone back](../../limits/impossible-restored-memory.md).
Someone else read that stepping down, and found no flaw. It cannot repeat by itself, since the next leader appends no `Rejoin` for a store that has gone. A sibling is [core-20](core-20-a-new-seat-for-a-live-voter.md).

**Fifth attack**, on the follower's cut. It lost nothing: 5,000 random scripts of three to seven voters, with late and repeated pre-votes and entries, restarts, hung disks and stray stores, made over 3,000 such cuts. The simulator makes about 25 in 10,000 seeds.
But it could undo a vouching, which takes the record that a candidate quotes. Once that candidate had cut the record, no log had it, and the group waited for one more vouching (seeds 121113875 at 4d969217, and 77122844 at eeee1058).
- A follower now keeps a Rejoin that displaces nobody who answers (`TestOneVouchingIsEnoughWheneverItFollowsTheTakingBackOfARejoin`), which also spares most of those cuts.
- A replica forgets a quoted record once its sender shows the cut (`TestARepeatedVouchingDoesNotTakeARecordThatHasBeenCut`).
- A follower that keeps a part of what was taken back does not take one that has cut it all for restored memory (`TestAVoterThatHasCutWhatWasTakenBackIsCountedByOneThatKeepsAPartOfIt`).

Each failed first. A second vouching that falls within a sync and a round trip of a cut still needs a third (`TestASecondVouchingIsEnoughThoughItComesJustAfterACut`, expected to fail), since no message has shown the cut by then. And a voter of f331ca7 that has a part of those entries still takes such a follower for restored memory, until either restarts.
With that build's rule put back, the last of those tests has no leader. The rule only refuses pre-votes, so nothing is lost.
