# Second reading of the checks that changed with operations

The reader wrote none of the changes, and is a model. It read `git diff --diff-filter=MDR 6abb6796 c02e5dd0` for the tests, the simulator, the models, the planted bugs,
test/promises and CI. **Unlisted** marks what the authors' `changed-checks-*.md` left out. It did not run the planted bugs, Spin or the rig of promises, or read the measuring scripts.

## Weaker

| check | what was eased | verdict |
|---|---|---|
| Simulator, with an anchor: standings after a kill or a stop | They are not demanded once the anchor has forgotten, or a byte copy has run. | Justified: docs/anchor.md promises the lower standing. Without the first exception 4 seeds of 400 fail, each as unproven. Both last for the rest of the run, which is wider than needed: 3,000 seeds pass without the second. |
| The same: a copied host counts as replaced until its next start (**unlisted**) | That start may lack synced data, if it proves nothing. | Justified. Without it seed 3126 fails: the copy had synced more, and the original was rightly stale. The manual said that outlasting the copy was enough, and is corrected. |
| The same: no byte copy of a stopped host | The workload. | The fault is the observer's. In seed 313 it expects nothing on a copy that is rightly proven. **So no seed has a proven copy beside its original.** The store's test and the model do. |
| The same: no old disk in a run that restores the anchor | The workload. | Justified, since that is outside the fault model. |
| `TestAFutureHasTheResponseAndTheIndex` | hashicorp/raft need not show `Shutdown`. | The fault was that library's. The test is as strict for the adapter. |
| `TestAStuckFSMEndsIn…` | 4,001 commands for 4,096. | The fault was the test's, but the leader's own commands take turns. **Restored** to 4,095, which passed 40 runs. |
| `TestAHostTakesItsSnapshots…AWaveAhead` | The second host may have its snapshot early. | Justified: that is the new rule. The third host still may not. |
| `TestRebalanceMovesAScatteredFleet…` | Under traffic, leaders may move. | Justified: that is the feature. |
| The kit's tests of a restore | Three demands moved to package fleet. | Justified: the calls are gone, and no release had them. |
| The stage `restored-memory` | The new file `.accepted` need not return. | Justified. No stage deletes it during a refill, where it matters. |
| `TestABuildThatServesSlowlyHalts…` | CI runs it only on the fake clock. | Accepted, since busy cores would decide its verdict. Its assertions are the same. The cause of its failure was only inferred: on starved hosts, a rollout may not halt for a slow build. |

## As strict

| change | verdict |
|---|---|
| The observer notes a tombstone's incarnation. | The fault was the observer's. Without the change, seed 10706188 fails as a copy deletes the files of a group that was dissolved. Deleting another history's files still fails. |
| `TestADissolvedGroupKeepsOnlyAPackedTombstoneInMemory` | It has the old workload and limit, so the expected failure is removed. The arrays grow in steps: twelve successive sets of 500 groups kept -1 to 98 bytes a group, and 53 on average. |
| The other expected failures that became ordinary tests | Their bodies are the same. |
| kv's tests, the tests of drains and readiness, the model of seats, and the rest of test/promises | They follow new names or rules, or add demands. No limit, load or seed was eased. |
| The stages `anchor-fails` and `fleet-backup`, after seed 804 | The first had demanded a start that the promise forbids, and now tries both cases. The second still counts a need for vouching as a broken promise. |
| Four planted bugs, two of them **unlisted** | By reading, each makes the same mistake, and has the same check. |
| `make test-ci` | The same packages run under the race detector, fewer at once. The new module hashicorp/ never does. |

## The debts on batching

Both are paid. `TestStallsThatSpacingCannotCureDelayNoSync` is back, and allows no rise. `TestSmallSyncsAreSpacedToStayWithinAQuota` has its old limits: the mean is 2.3 to 2.7 ms where 3.7 are allowed,
and the longest wait 4.6 ms where 28.5 are. Both simulate the writer, whose delay has a test of its own. `TestWritesWaitForOneAnotherOnlyOnACrowdedDisk` is back too.

## Golden files

Since 6abb6796 only the kit's have changed, and f88932a2 has no kit. One of f88932a2 changed earlier: flat's `sample.hex` gained seals in 5f75eb82, as [was listed](changed-checks-salvage.md). The stored fixtures keep the old bytes.

## Failures by chance

| test | risk | now |
|---|---|---|
| `TestAStockClusterClientFollowsMovesWithoutADoor` | It failed once in three runs. Its context ended while its writers still ran. | It stops them first, and passed 20 runs. |
| `TestADissolvedGroupKeeps…` | It measured 40 to 59 bytes in 40 runs, against 64. | It takes the median of three hosts, which was 48 to 50 in 20 runs. |
| `TestOneStatusShowsRates…` | Its ticker dropped requests when it was late, and the test demands 39.5 of 40 a second. | The sender catches up. On the real clock, a stall of a quarter second at the handover can still fail it. |
| Most tests in hashicorp/ | They count on one leader, with a real timeout of 1 s. | Left. Five runs passed on a busy machine. |

The reader found no fixed port in the new tests. CI's only new download is Debian's etcd.
