# Second reading of the checks that changed with speed and scale

The reader wrote none of the changes, and is a model. It read `git diff --diff-filter=MDR 93481c62 b1a80345` for every test file, the simulator,
the planted bugs, the models, the scripts, the Makefile and test/promises. **Unlisted** marks what the authors' `changed-checks-*.md` left out.
It ran what it restored, and the experiments whose figures are below. It did not run the planted bugs, Spin, the power cuts, test/e2e or the rig of promises.
Checks that are new since 93481c62 were not judged, even if they changed later, as `flood-in-rollout` and `TestHostsAreSentChangesAndAnEmptyOneASingleCopy` did.

## Still weaker

The product fails the old form of the first five, so no change of a test can restore them. None of those five is about a wrong answer or a lost write.

| check | what was eased | the old demand, tried now |
|---|---|---|
| `TestStallsThatSpacingCannotCureDelayNoSync` | It was removed. | Ported to the batcher's `trickle`, with a stall of 30 ms in each half second, the mean wait is 6.0 ms with 4 peers and 3.1 ms with 17, against 1.3 ms without batching. The test allowed no rise. It covered only the spacing of syncs, and the earlier batcher held requests too, so the figure with 17 peers is the clear loss. |
| `TestSmallSyncsAreSpacedToStayWithinAQuota` | Two limits: a fifth of the mean for a tenth, and p99 for the longest wait. | With 4 peers both fail: the mean is 5.2 ms where 3.7 were allowed, and the longest wait 38.9 ms where 28.5 were. With 17 peers both hold. |
| `TestAHostsCostDoesNotGrowWithTheFleet` | The ratio is taken before the commit. **Unlisted:** the fleet now also heals, and rests for 3 s, between the last wave and the commit. | After the commit a host sends 19 messages a second among 10 hosts, and 40 among 30. That is 2.1 times, where 1.25 were allowed. Both are below the 60 and 57 before the commit. |
| `TestALeaderWithASlowLinkOrProcessor…`, "processor" | The test's hosts tell the product their starvation. It was an expected failure, and left that list. | With a starvation of 1, 1,349 of 10,000 writes are done, where 9,000 are demanded, and the slow host still leads. So check-6 is fixed for a starved processor, and open for a slow one. |
| `TestALeaderWhoseLinksCarryTheEntriesOfOtherShardsDoesNotResign` | The workload: every link is slow. | With only the leader's links slow, host 2 leads in term 2. That is intended, and the change is accepted. The new form fails without the other shard's traffic, so it still tests its rule. |
| The simulator's pinned seeds (**unlisted**) | New draws have made each another run. | `TestTheObserverRaisesNoFalseAlarm` fails at 93481c62 and now passes, with no fix of core-64. It is now marked as a lost seed. Seed 132010527, the last that reached its undo, must be presumed lost too. `TestGroupsHealAfterMovesAmidRejoins` searches, and still fails. |
| The simulator's sweep | A quarter of the seeds begin at the highest level, and three in four of those have 10 or 50 times fewer requests. No write is held for a crowded disk. **Unlisted:** those seeds begin with no old host, and each form of witness gets half of all seeds. | No assertion went, but the number of seeds is the same, so fewer try a loaded or mixed fleet. |
| `TestWritesWaitForOneAnotherOnlyOnACrowdedDisk` | It became one test of the signal, and one of the decision. | Neither covers the line of loop.go that joins the two, or counts the appends that are saved. |
| The store's tests that call `withNotes`, and `rollback-misses-the-mark.sh` | They are as strict, but no longer try flat as it ships on one volume. | Most cannot set up their fault with previews, since they need a note, a read-back or a wrong batch on disk. `in_step_test.go` has six tests for the flag, and not the same cases. Its test of a lost last batch waits `reachedInterval` before the reboot, which matches what 07ec5f6e says that it gives up. |
| The stage `doors` | A member may ask for its group's checksum. | That is intended. A host that is no member must still be refused, and there are more orders. |

## Restored

All of these pass.

| what was weaker | now |
|---|---|
| **Unlisted:** `TestAfterAKillAtAnyStep…`, `TestAfterAPowerLossAtAnyStep…` and the case "flat" of `TestAMirrorThatLacksASavedWrite…` had moved to the flag with the rig's default. So they crashed no store with `WITNESS` and notes, which hosts with two volumes still use. | They run with each form, with the old seeds. The first two leave the notes out under `-short`, since those add 50 s. `ci-sweeps` runs them. |
| `…WheneverStatusSaysThatItCan` no longer asked status about a note that finds no room. | It runs with each form. |
| **Unlisted:** `TestTheWayBackIsHeldToWhatItWasGiven` ran only with notes. | It runs with each form. |
| `TestAFollowersWritesEachRunOnce…` asked `onTheirWay`, which is 0 without a route to a leader, and hides a negative count. | It demands that each flow is empty. |
| **Unlisted:** `TestTableActsAsAMapAndFrozenCopiesNeverChange` replaced its table after every third freeze. No write followed those copies, and no table grew older than three rounds. | It runs with and without restores. |

## As strict, or stricter

| change | verdict |
|---|---|
| The other expected failures of overload, slow leaders and long trips became ordinary tests, and their partial forms went. | Bodies and limits are the same. Four fewer cases of five hosts are skipped. |
| `TestAPeerIsGivenAsMuchTimeAsItHasLatelyNeeded`, `TestVerdictsOnALeader` | They demand exact times for new rules. The old patience with a new peer, or one that stalled once, is no longer promised. |
| `TestTheQuickRefusalOfOverload…`, `TestRequestsForChunksBeyondTheLimit…`, the other tests that set a window, and those that now lose a witness | Only the setup changed, to reach the same situation. |
| Protocol level 3 for 2, in `fleet`, test/e2e, `operate.sh` and the stage `rollout`; level 4 in the scenario | Each is still an equality. |
| `TestOnlyTheLeaderOfARecoveredGroup…`, and the simulator's rule on thin snapshots | The exceptions cover only new messages. |
| `TestAskingWhoLeads…`, `TestAReplyThatNamesAnUnknownCopy…` | They went with their features. The changelog names `GET /v1/leaders`. |
| The stage `restored-memory` | It no longer wants the `.batch` files back. On v2 it tries the rollback that they served. |
| The rest of test/promises | No limit, load or seed changed. `minutes` and `gib` only schedule stages. Every stage now also fails on a false alarm. |
| Fifteen planted bugs | By reading, each is the same bug with the same checks. None was removed. `dual-witness-outlives-a-missed-batch` breaks only the file's form. |
| `switch.pml` | No assertion or bound was eased, and a power loss may now undo the flag. |
| test/powercut (**unlisted**) | The cuts and the workload are the same. The control skips fewer syncs, and so is no easier to catch. |
| The simulator's processor and link times, the latency in `path_test.go` and on the bulk lane, `EqualSnapshots` in the fleet's harness, the layers, and salvages of Pebble's runs (**unlisted**) | They add cases or delay, or are 0 for the old tests. |
| `make test` skips `KeepsWrongBooks`. | That test is new, and `ci-others` runs it. |
| All other changes | They follow new names and signatures, or add tests. |
