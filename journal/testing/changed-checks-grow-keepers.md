# Checks that changed with the rules for old disks

## A voter becomes a learner before it is removed

| check | change | why it is as strict |
|---|---|---|
| `TestAReplicaIsToldOfItsRemovalOnlyOnceThatIsCommitted`, `TestALeaderThatHasRemovedItselfStillCampaigns`, and the two `TestVotersThat…TheSurvivorsRemoval…` | They append the removal with `removeAtOnce`. | The logs and the assertions are the same. A leader of 4e5f285d still makes such logs. `TestALeaderThatIsHalfwayThroughItsOwnRemovalStillCampaigns` has the new one. |
| `TestMembersChangeOneAtATimeAndOnlyAfterTheLeadersFirstCommit` | It counts voters, not members. | The rule is about the voters that count. |
| `TestALateRequestOfARemovedReplicaDoesNotRemoveItsSuccessor` | The host is demoted first. | One request then removes it, as before, and the second comes as late. |
| the simulator's `checkAsked` | A request to remove a voter may demote it. | It now also fails if a voter is removed in one entry. |
