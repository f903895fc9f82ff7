# Checks that changed with the take-up: the engine

## The anchor in etcd and Kubernetes is deleted

It remembered neither foundings nor that another store had replaced this one, and a pause of etcd locked its hosts out. The anchor in a folder stays.
The last commit with the code is ba9a1e0c, and [its design](../design/remote-anchor.md) is kept.

Deleted with the feature:

| where | tests |
|---|---|
| `internal/store` | `TestAnAnchorProvesAStopInGoodOrderAndNoOther`, `TestADiskBehindItsAnchorIsStaleAndLeavesTheNewerDiskItsProof`, `TestAFinalValueProvesOnlyOneOfTwoCopiesThatStartTogether`, `TestAnAnchoredStoreStartsOnlyWithItsAnchor`, `TestARestoredAnchorNeitherProvesNorCondemnsALaterDisk`, `TestARunningStoreOutlastsItsAnchorAndMendsIt`, `TestAnAnchorThatHangsHoldsUpNoWriteAndNoStop`, `TestAStoreTakesItsAnchorBackFromACopyThatHasRunBesideIt`, `TestAStoreWhoseOwnRunIsAheadInTheAnchorStops`, `TestAnAnchorCatchesASTOREFromBeforeASwitch`, `TestAnOfflineRollbackKeepsTheAnchorsProof`, `TestAStaleTakeUpCanBeUndoneThoughTheFloorIsAheadOfTheMirror`, `TestAStoreLeavesItsAnchorWithItsStandingAndTakesAnother`, `TestAStoreThatLeavesALostAnchorIsUnproven`, `TestTheAnchorsFormatsAreFrozen` |
| `internal/lab/sim` | `TestEverySeedKeepsThePromisesWithAnAnchor`, and `--anchor` with its exemptions from the other checks |
| `internal/cli/anchorurl` | `TestABadURLIsRefusedWithItsCause`, `TestAnotherServiceDoesNotPassForAnEmptyAnchor` |
| `test/e2e` | `TestAnAnchorLocksTheBaselineOutUntilTheStoreLeavesIt`, `TestTheEtcdAnchorKeepsItsContract`, `TestKubernetesAnchorKeepsItsContractWithTheHostsRights` |
| `test/promises` | the stages `anchor`, `anchor-trusted`, `anchor-alone` and `anchor-fails`; promises 145 to 150 |
| `test/spec` | `remote_anchor.pml` and its 11 checks |

No planted bug was in that code.

Moved to the anchor in a folder:

| test | change |
|---|---|
| `TestWithAnAnchorABareMajorityServesAfterPlannedReboots`, in `test/e2e` and `hashicorp` | The steps that froze, killed and restored etcd are gone. |
| `TestWithAnAnchorOldDisksNeverServe` | Only the flag. |
| `TestWithAnAnchorABareMajorityOfTrustedDisksServesAfterABlackout` | Now `TestWithAnAnchorABareMajorityServesAfterABlackout`. It is stricter, since no disk is trusted. The wait for etcd is gone. |
| `TestKubernetesReschedulesHostsWithNoOperator` | `TestKubernetesServesWithABareMajorityOfAnchoredHosts` has all its steps, with the second volume. Under the old name the same steps run without an anchor, where three of five hosts are not expected to serve. |
