# Checks that changed with the rules for old disks

## A voter becomes a learner before it is removed

| check | change | why it is as strict |
|---|---|---|
| `TestAReplicaIsToldOfItsRemovalOnlyOnceThatIsCommitted`, `TestALeaderThatHasRemovedItselfStillCampaigns`, and the two `TestVotersThat…TheSurvivorsRemoval…` | They append the removal with `removeAtOnce`. | The logs and the assertions are the same. A leader of 4e5f285d still makes such logs. `TestALeaderThatIsHalfwayThroughItsOwnRemovalStillCampaigns` has the new one. |
| `TestMembersChangeOneAtATimeAndOnlyAfterTheLeadersFirstCommit` | It counts voters, not members. | The rule is about the voters that count. |
| `TestALateRequestOfARemovedReplicaDoesNotRemoveItsSuccessor` | The host is demoted first. | One request then removes it, as before, and the second comes as late. |
| the simulator's `checkAsked` | A request to remove a voter may demote it. | It now also fails if a voter is removed in one entry. |

## An erased learner, and a newer log that falls silent

Each of these checks demanded that a group serve in a run which no host can tell from one that loses a write. They now demand the wait, its reason in status, and that the remedy works. **That is less than before in availability,** on purpose.

| check | change |
|---|---|
| `TestAGroupHealsAfterABlackoutThoughItsLearnersAreEmpty` | Its learners have never caught up. Its old story is `TestAfterABlackoutAGroupWhoseLearnersWereErasedWaitsForAVouching`. |
| `TestOneVouchingByStatusRevivesAnyBareMajority`, `TestACandidateThatHearsNobodyDoesNotSpoilAVouching`, `TestAVouchingThatSuitedACandidateWhichIsGoneCanBeRepeated` | They restart a host if its status advises that, and no other. In the first and the last, `Host.Vouch` already refused until such a restart. |
| the simulator's operator | It also vouches for a group with erased learners, and restarts a host whose status advises that, after eight timeouts. |
| the simulator's `hasLeaptWithout` | A removed replica may be set aside, in place of being deleted, if any term has passed since a leap. The copy is still checked. |

`TestOldDisksLoseNoWriteThoughEveryLearnerThatTheyKnowWasReplacedAndErased` and `TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasShownTheWriteAndFallsSilent` were expected failures, and pass unchanged.

## Fences

| check | change | why it is as strict |
|---|---|---|
| the simulator's sweep | One seed in fifty has 15 hosts at level 3. Hosts that keep notes also tell keepers. | Every check is the same, but those seeds no longer run what they ran, so a sweep has 2% fewer small fleets. A third of the seeds still keep no notes. |
| the simulator's operator | If a survivor restarts as a sole voter in a fleet of 15 whose other hosts are dead, the operator vouches for it, as its status advises (seed 8449). | It is not: that wait is new, and is the price of waiting for keepers. Smaller fleets get no help. |
| `TestSomeHostThatHasNotedAFenceAnswersThoughHalfOfTheFleetIsRestored` | It has retirements too, and 18 sizes around the steps of the formula in place of a sweep. | It makes the same demand whenever two or more may be silent. |
| the test of `AskForNotesPatiently` in `transport/notes_test.go` | It drops a new first result. | The assertions are the same. |
| the planted bugs `seat-earlier-changes-not-committed` and `standing-heard-commit-ignored` | Their lines have changed. | They take out the same clauses. |
