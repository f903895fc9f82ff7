# Checks that changed when builds before 4e5f285d were refused as peers

The feature that is deleted is serving beside running hosts of 93481c62 or f88932a2. Their stored data keeps its fixtures and tests.

| test | what became of it | why that is as strict |
|---|---|---|
| `TestTheLastReleaseRollsToTodays`, `TestAFleetThatTheBaselineCommittedIsRaisedToBatchesUnderLoad`, `TestAFleetThatTheLastReleaseCommittedIsRaisedUnderLoad` | deleted | They rolled from those builds. `TestTheBaselineReleaseRollsToTodays` and `TestAFleetThat4e5f285dCommittedIsRaisedToMovesUnderLoad` have the same bodies, from 4e5f285d. |
| every other test of `test/e2e` and `test/powercut` with "the baseline", and the rig's `EARLIER` | run 4e5f285d in place of f88932a2 | Nothing else changed. |
| `TestClientsBypassADoorThatTheBaselineRefusesUntilAllHostsAreUpgraded` | deleted | Only hosts of f88932a2 refuse a door. |
| `TestTheWayBackTo93481c62IsNarrowedByWhatItCannotStartWith`, `TestTheWayBackTo93481c62IsBlockedWhileAHostIsAtNewAddresses`, `TestAnAnchoredHostIsNotTakenBackToABuildWithoutAnchors` | replaced by `TestNoHostIsTakenBackToABuildThatItsPeersWouldRefuse` | The way back to that build was barred in five cases, and is now barred in all. |
| `TestARolloutLeavesNoHostOn93481c62AtNewAddresses` | deleted | A real host of that build is now refused at any address, so the rollout halts there. |
| `TestALeaderIsNotSafeToStopIfNoOtherVoterCanTryItsLinks` | deleted | Every build that may serve tries its links. |
| `TestTheWayBackIsNotOpenToAProgramThatCannotStart` | goes back to 4e5f285d with a flag that it lacks, in place of 93481c62 with one that it lacks | The assertions are the same. |
| `TestAHostFromBeforeTheOldestSupportedBuildIsRefusedByName` | the report is that of 93481c62, not ea7e7c7 | It refuses more builds. |
| `TestANoteFromBeforeAHostWentBackIsVoidOnlyForTheDiskThatComesForward` | sets the note's flag itself | This build only reads the flag, which 4e5f285d has stored. |
| three tests that send a handshake by hand, and three that make up reports | these now say what 4e5f285d says | Otherwise they would be refused for their age, before the check that they test. |
