# Checks that changed with the last rows of losses

## Expected failures that now pass, with their bodies unchanged

`TestASecondCreateFoundsNoSecondHistoryThoughTheNewDisksHaveAnotherGroup`, `TestNoHostIsRetiredThoughItsUnlistedGroupWasNeverAnnounced`, `TestABackupIsPartialThoughTheLostGroupIsBeyondThoseThatItsHostAnnounces` (its constant of 64 moved to the test),
`TestStatusNoticesAnIdleLinkThatLosesLargePackets`, `TestANewLeaderCallsNoVoterHealthyWhoseStateMachineHangs`, `TestABackendThatHasServedAnEarlierBuildIsKeptThoughSuchABuildHasStartedTheOldStore`, `TestASalvageKeepsTheEntriesBesideASnapshotThoughAnotherGroupWasRecovered`,
`TestStatusSeesOneHistoryAfterARepeatedRecoveryOfTheDirectory`, `TestStatusSeesOneHistoryAfterARestoreFromTheMidstOfARecovery` and `TestARepairRefillsTheReplicaThatARecoveryLeftThoughASpareIsInAnEmptierZone`.

The two of one history now run in parallel with other tests. CI keeps them on the fake clock, as it did when they were expected failures. On the real one they passed once, in two and four minutes.

## Changed

| test | change | why it is as strict |
|---|---|---|
| `TestHostsRememberAfterABlackoutThatTheyHaveAllJoinedOnNewDisks` | Its last `Create` must be refused, where it had to succeed. | The hosts cannot tell that call from the one that the first test above must have refused. It gives up a convenience, and no safety. |
| `TestThreeFoundersHeedAnyOtherHostThatKnowsTheGroup` | The scripted bystander also confirms its note. | It now also demands that no replica exists before that. |
| `TestEPOCHSVouchesOnlyForTheHistoryThatTheLastStartFound` | After a change of history, neither incarnation may be confirmed. It had demanded that the file is gone. | A salvage asks nothing else of the file. |
| `TestTheWayBackTo4e5f285dIsNarrowedByFlagsThatItLacks`, `TestTheWayBackIsNotOpenToAProgramThatCannotStart` | They give `Options.Check` in place of `NewerFlags`, which is deleted. They wait for status, which names the flag in a notice. | Both still demand the narrowing and the refusal. The first also demands a refusal before any report has the cause, and that the host is left undrained. `TestNoHostIsStoppedForAProgramThatCannotReadItsFiles` has the real 4e5f285d. |
| `TestReadsThatFailByChanceCostASalvageNothing` | Its store is given its record, as any real one has. | It had done without, since `EPOCHS` was gone by then. |
| `TestARollingRestartChangesAFlag` | Its canary fails for an address that is in use, not for an unknown flag. | No host is stopped for such a flag any more. The canary still does not come up, and every demand is as it was. |
| The table of roles in `fleet/audit_test.go` | It has the new endpoint. | |
| `watched` of the simulator, and `spy` of the store's rig | They have an `Attest` that does nothing. | They hid it before, so each seed runs as it did. |
