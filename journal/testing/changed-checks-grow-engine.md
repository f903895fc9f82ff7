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

## Two tests of the store that 4e5f285d's rules contradict

| test | change | why it is as strict |
|---|---|---|
| `TestFromTheSwitchOnABatchTakesOneSyncOfEachBackendAndNoReadOrNote` | Now `…TakesASyncAndAnAttestationOfEachBackendAndNoReadOrNote`. It allows the write and the sync of each backend's `SYNCED`. | 4e5f285d attests every batch ([storage-87](../bugs/storage/storage-87-a-last-batch-with-peers.md)), and not only a sole voter's, as was first thought. The test names all four syncs by file, where it named two by folder, and still forbids any read, note or other write. |
| `TestAnOperatorHasTheLastWordOnlyWhileTheSameStoreIsBeingFilled` | Each replica reports the other store through a write, where the test called `giveUpAcceptance`. | 4e5f285d decides for each report, by whether its replica has a ticket, and that check lies above the function. The four cases and their answers are the same. One difference of the rules stays: a filled store keeps its acceptance for as long as only a ticketless replica meets the other store, which is the stated cost of [core-63](../bugs/core/core-63-an-acceptance-lost-in-a-refill.md). |

## Tests that are back with their code

| test | change |
|---|---|
| `TestAFailingPathIsDialledAgainOnlyIfTwoMachinesHaveTakenTurnsOnIt` | None. It was an expected failure for some minutes. |
| `TestALeaderDropsUnreadableEntriesOnlyIfEveryOtherFounderProvesThatItHasNone` | The other founders' pre-votes stay held to the end. A blank founder may now be elected, and rightly replaces the entry, which would hide what the proposer does. The form with a plain `Resign` stays too, as `TestUnreadableEntriesAreReplacedOnlyIf…`. |

## The simulated operator

| change | why the check is as strict |
|---|---|
| It vouches where a status waits for two hosts that are dead or in no cluster ([check-13](../bugs/check/check-13-no-vouching-for-silent-hosts.md)). | That wait is documented. Any other still fails the run, and only a disk that is not old is vouched for. |
| It makes the anchor's files when the rollback of a copy names them ([check-14](../bugs/check/check-14-a-rollback-without-its-anchor.md)). | It did so for a start already. |
| `checkStillAttached` leaves out a start that finishes making an old store stale, as `checkStandingsKept` does. | A disk that is known to be old resumes no mirror, by design, and all of its replicas are stale. Every other start is checked. Seed 7823 showed it; it has no script. |

## The store's rig

Its flat driver no longer previews unless a test asks for that with `withFlag`, so the store's tests run against the shipped form again, as at 4e5f285d.
Every test that named both forms still runs both, and those of `in_step_test.go` keep the flag. Under `-short`, `withEachWitness` now runs the shipped form, and leaves the flag to the full run.
The three calls of `loseWitness` that the merge had added to `cut_by_take_up_test.go` are gone, so that file is 4e5f285d's again, and so is the stale case of `TestATakeUpThatCrashesAtAnyStepCanBeRunAgain`. `TestALongLogThatIsReadAhead…` asks for the flag, since only such a mirror is read ahead. The tests that named no form no longer cover the flag.
