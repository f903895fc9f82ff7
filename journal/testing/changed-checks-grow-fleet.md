# Checks that the take-up of the fleet changed

| test | change | why it is as strict |
|---|---|---|
| `TestACommitComparesTheReplicasAndIsRefusedIfTheyDiffer`, `TestALearnerThatDiffersIsFoundAndStopsTheCommit` | The rollout before the commit has `NoCompare`. | Probation finds the planted difference first, and halts. 4e5f285d's rollout compared nothing, so this is the state in which its commit was tested. Every assertion stands. |
| `TestAMistakeInAClusterFileIsRefusedWithItsLine` | Its two files with a `//` comment and a trailing comma are now valid. Four files that are not take their place. | Each must be refused with its line, and now its column. The other three cases stand. `TestAClusterFileMayBeSavedAsPeopleDo` demands the opposite of the two old cases. |
| `TestAKindThatCannotBeComparedRollsWithoutAnAlarm` | For the two kinds whose snapshots vary, the hosts restart with `SnapshotsVary` before the commit. | The rollout, which is the subject, still runs without that word, under the same assertions. 4e5f285d's commit refuses without it, and that is now asserted too. |
| `TestStatusNamesTheReadOnlyReplicasThatARecoveryHasLeftOut` | The recovery of group 1 names the silent read-only host as dead. | A learner may have writes that the survivor lacks (`TestARecoveryAsksForASilentLearner`). The refusal without that name is now asserted too. |
| `TestAHostChangesItsAddressesAndZoneAndChangesThemBack`, `TestAHostReturnsAtAnotherAddressAndInAnotherZone` | Expected failures, unchanged. | A host of 4e5f285d would pass an announcement on without its zone, under the same stamp. Copies of both without the change of zone are ordinary tests. |
| `TestADrainLastsUntilAnOperatorEndsIt`, `TestGroupsServeThoughAllTheirHostsStartDrained`, the rig's stage `daemons` (promise 159) | They drain with `--lasting`. | That is the drain that they were written for. Every assertion stands. |
| `TestARolloutNeverTakesASecondReplica`, `TestADrainThatAKilledDriverLeftBlocksNoPlan` | Back to their text in 4e5f285d. | The shelf had adapted them to a drain that lasts. Its two added lines are now in `TestALastingDrainOutlastsARestartAndBlocksARolloutUntilItIsEnded`. |
| the helpers `stuckHealer` and `sends` | One takes steps to run first, and the other is split in two. | Their callers do as before. |
| `TestEveryRouteAdmitsOnlyTheRolesThatAreListedForIt` | `GET /v1/leaders` is on its list, for hosts and viewers. | The route is back. It shows less than `/v1/report`, which has the same roles. |
| `TestABackupTakesNothingFromAReplicaThatIsNotTrusted` | It plants its finding through the driver's order, and clears it from the record too. | It used to write the host's memory directly, which is no longer the record. Every assertion stands. |
| `TestSmallSyncsAreSpacedToStayWithinAQuota` and `TestStallsThatSpacingCannotCureDelayNoSync` in `disk`, `TestAskingWhoLeadsCostsNoMoreInALargerFleetAndNeedsNoDirectory` | Back, unchanged, with their API. | |
