# core-3: a rehearsed recovery deleted the live group

**How it showed.** A backup was imported and recovered on a spare machine, which later had a route to the cluster for five seconds. All four serving replicas removed themselves.

**The cause.** Any message of a later incarnation set a replica aside, even a mere answer to its heartbeat. A backup keeps the cluster's id, so nothing tells a rehearsal from a real recovery.

**The fix.** Such news only stops the replica. It is set aside on a message from the recovered group's leader, which is sent only to a host that an operator has added.
A rehearsal that has itself added the live hosts' ids, and then reaches them, is a real recovery in every byte. The replicas are then in `set-aside/`.

**The tests.** `TestARecoveryOfABackupElsewhereDoesNotDeleteAGroupThatServes`: without the fix four hosts have no replica, and with it all five read 102.
`TestOnlyTheLeaderOfARecoveredGroupHasAReplicaSetAside` tries every type of message. Three tests that demanded the old rule [were changed](../../testing/changed-checks.md).

**The cost.** A replaced replica takes room, and is reported as stopped, until its host is added, emptied or retired. After a rehearsal, the replicas that met it need every voter, or a vouching. No format changes.

**Attack.** At first the stop was kept only in memory. So without package `fleet`, a replaced majority that had met the survivor, and was restarted out of its reach, acknowledged writes again, which the old rule had ruled out.
A replica is now stored as unproven when it stops. It counts only in a quorum of every voter, and the survivor is one of those: after a real recovery it never answers for the old history, and after a rehearsal its real store does.
`TestReplicasThatHaveMetARecoveryAcknowledgeNothingAfterARestart` saw the write acknowledged without that. A rehearsal that adds the live hosts [stays open](../../design/what-a-host-cannot-know.md).

A third reader found that a replica was still stored as proven if the first that it met was the new leader, and its host restarted before it had been set aside. It is now unproven then too
(`TestAReplicaThatCouldNotBeSetAsideIsUnprovenAfterARestart`, which failed first).

**A survivor that is no voter of the old history,** since it was a learner or had been removed, is not missed in a quorum of every voter. A replica that meets a recovery at such a host now also gives up its ticket's proof (`MeetRecovery`).
It then gives no pre-vote until a Rejoin or a vouching brings another, and its status says so. It keeps its seat, so a rehearsal is undone with no force. `TestVotersThatHaveMetTheRecoveryOfALearnerAcknowledgeNothingAfterARestart` saw the write acknowledged without that.
The cost is a vouching, if most voters have met such a rehearsal. No format changes: an earlier build takes the replica for unproven, as before.

**A survivor whose removal the replica has missed.** Each replica went by its own log. One that took the survivor for a voter was only unproven, and helped to elect a voter that had the removal and had not met the recovery.
Now every meeting gives up the proof. If the survivor is a voter of the replica's log, the ticket's flag *vouched* says so, and the replica votes again once every voter of that log has answered its own pre-vote from its real store (`refuteRecovery`).
A real survivor never does, and after a rehearsal its real store does, so that still needs no command. A change of members that drops a voter clears the flag, in the same write, since the ticket has no room for the survivor's id.
The replica also refuses the vote itself: a handover has no pre-vote, and got past the earlier rule.
Without this, the old history acknowledged a write in `TestVotersThatHaveMetARecoveryAndMissedTheSurvivorsRemovalElectNobody` and in three siblings in `internal/raft/met_recovery_test.go`. The simulator fails any grant of a replica that has met a recovery, and `spec/witness.pml` has the rule, and refutes the earlier one.
The cost is a vouching after a rehearsal, if a voter of the replica's log has left the group and the others have no proven majority. No format changes: f331ca7 asks for a vouching for such a ticket, and earlier builds take it for unproven.

**Attack** on that. With no proof at all, a store that had moved since its record, as each moved store of a group of two has, looked like an original that was left. It was stale, lost its acceptance, and ignored the vouching that its status asked for.
The ticket now keeps the proof's index, and gives up only its term (`TestAMovedStoreThatMeetsARehearsedRecoveryKeepsItsSeatAndItsAcceptance`, which failed first). A real original is still known. By reading, ea7e7c7 takes either ticket for unproven.
A second attack ran that ticket on the engine of ea7e7c7, in a script, on one, two and all three voters. Each was proven again by a `Rejoin`, and kept its seat's acceptance.

**Attack** on `refuteRecovery`. It went by what each voter says of itself, so a store of the survivor's host that had long been replaced refuted a real recovery, and the old history elected a leader (`TestAReplacedStoreOfTheSurvivorDoesNotRefuteItsRecovery`, which failed first).
It now goes by the seats in the log. An old copy of the survivor's own store still refuted it, which is [core-60](core-60-an-old-copy-refutes-a-recovery.md).
By reading, no other use of the flag *vouched* counts an unproven replica for more, in this build or in ea7e7c7. A replica that cannot campaign, as one that has missed its own promotion, never refutes a rehearsal, and needs a Rejoin or a vouching.
