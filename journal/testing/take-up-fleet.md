# The fleet after the take-up: what was tried

The decisions are in [the design note](../design/take-up-of-the-fleet.md). Each test named here was run without its fix and failed.

## What 4e5f285d offers

| compared | how | gone |
|---|---|---|
| commands and flags of `afloat` and `afloat-lab` | every `--help` of both builds | none |
| routes, and the metrics of the manual | string literals of both trees | `/v1/leaders`, now back |
| the Go API | `apidiff -m -incompatible` | three, now back. `Options.NewFlags`, `Tolerated` and `NamesCluster` went with the builds before 4e5f285d, and no user document showed them. |
| the upgrade by hand | `TestAnUpgradeByHandLeavesNoHostDrained` | It left the first host drained. Mended. |

## On real processes

A throwaway script killed hosts with SIGKILL under a writer of unique keys, and then read every acknowledged key through several hosts. Each case ran once.

| case | outcome |
|---|---|
| Six hosts with `--repair-after 4s`. Host 2 returns on an old disk as host 3 dies. | Their groups and the directory have no leader, nothing moves, and status names the old disk. All heals when host 3 returns. |
| Then hosts 2 and 3 die in turn, are replaced unasked, and both return on old disks. | They delete their replicas, get no share, and are named as old copies. A backup works. 2,367 keys, none wrong. |
| A restore onto hosts with `--anchor-dir`; a reboot of all; a second restore on the same anchors, with their notes of foundings | Each works, and the reboot needs no vouching. 718 keys, none wrong. |
| A restore onto hosts with `--cluster-id` of the old cluster | Refused, and rightly, but the error blamed a peer, and the flag's help invited the mistake. Both are reworded. The empty store keeps the id, so its folder must be emptied. |
| An emptied host of the restored fleet, with `--cluster-id` of that | It is refilled. |
| An old store starts at a restored host's address | Its peers refuse it, and status names it. 244 keys, none wrong. |
| The same, **while another old host runs** | The two are a majority of the old cluster, and acknowledged 120 writes of a Redis client that the new cluster never saw. A host cannot tell that from a drill beside it. **Not mended:** the manual now says to keep the old hosts off. |
| A forced recovery while a read-only replica is down | It waits until that host is named, as it must for any learner. The error, and the plan's advice to retire the host, were misleading, and are reworded. The host returned, and got its replicas again. 160 keys, none wrong. |

A fork was not made on real processes: the peers recognised the old disks. Its tests use reports that are made up.

## Rereading places 11 and 12

| attack | outcome | test |
|---|---|---|
| A pause, a command that clears its mark, and then a healer at work | **The planned command ran.** `takeClaim` dropped its outset whenever it met a healer. | `TestAHealerAtWorkHidesNoPauseFromACommand` |
| One whole repair between a plan and its run | **Refused for nothing,** as "paused" if an old pause was put back. | `TestAutomaticRepairsSinceACommandBeganDoNotGetItRefused` |
| A command halts while the healer plans | **The healer would put back the claim from before,** and the halt would vanish from status. | `TestAHealerTakesOnlyTheClaimThatItWillPutBack` |
| A healer fails with a pause's mark, and the next puts back the former claim | A hole in my own first fix. | `TestAPauseThatAFailedHealerHasSeenIsNotHiddenByTheNext` |
| A pause as `--auto-back` is about to turn round | **Hosts were restarted after the pause had returned.** | `TestAPauseKeepsARolloutThatHasHaltedFromGoingBackByItself` |
| `preferAsIn`, by reading: other hosts than planned, a changed placement, a shared slice | It only reorders an equal set of hosts, in a copy, and every change is still held against the plan. | |
| `rank`, by reading: can probation put a shorter log first? | No. It comes after history, position and incarnation. | |
| `rank`: a read-only replica has the best log | It becomes a voter, and its record goes. Sound. | `TestAReadOnlyReplicaThatSurvivesARecoveryIsAVoterFromThenOn` (it needed no fix) |
| `rank`: equal logs, and states known to differ | **The lowest id was kept in silence.** The plan now says so. | `TestThePlanOfARecoverySaysThatItsSurvivorMayHaveTheWrongState` |

One case is left: if a healer lets go just before a command asks it to, the request marks the former claim, and that command ends as paused. It changes nothing, and can be run again.

## Differences and forks

| found | test |
|---|---|
| The healer called `moveAll`, past the check for forks, and read no record of differences. | `TestAHealerMovesNoGroupWhoseLeaderMayBeWrong` |
| `afloat backup` saved the wrong leader's state after `group checksum` had shown it. | `TestAFleetsBackupTakesAGroupThatDiffersOnlyFromItsReference`, `TestAFleetsBackupFailsWhileTwoSetsOfVotersRunAGroup` |
| A restart forgot a driver's finding. | `TestADifferenceThatADriverHasFoundOutlastsARestartUntilAHostFindsAllReplicasEqual` |
| `group refill` left the fleet unhealthy. | `TestARefillTakesAGroupOffTheRecordOfDifferences` |

## A hang

`TestHostsThatHaveRunTheNewBuildNeverOutvoteTheOneThatHasNot` hung once in a whole run, with one replica restoring its snapshot in a loop. It did not hang in 138 more runs, so the cause is inferred from the stacks. Two faults explain them, and each was then reproduced alone.

1. A host's own comparison takes up to twelve checksums, and can end after an operator's refill. It then set the sound replica aside. `TestAComparisonFromBeforeARefillSetsNoReplicaAside`.
2. Damage that is mended stays listed until the next heartbeat, and hid the second void snapshot. On the real clock that spins for a heartbeat, and on the fake one for ever. `TestAReplicaCanBeRefilledAgainAtOnce`.

## A rare failure of a property

`TestARebalanceOfAnyFleetKeepsZonesAndLeavesNothingToDo` draws its cases at random, and failed once. The code is that of 4e5f285d. A plan makes up to 32 passes, and of 120,000 random fleets two needed more, 33 and 60.
That is about one run of the test in 600. Small fleets now get up to 800 passes or more. The failing case, which needs 35, is in `fleet/testdata/rapid`, where the test replays it.

## A figure of the shelf

The page on backups had this, and it was not measured again: with ten hosts on one busy machine, 4,000 small groups of five were saved in 2 to 5 s, and restored in 10 to 17 s (three runs of `test/scripts/backup/time-a-restore.sh 10 4000 100000 256`).
