# Second reading of the take-up

A model that wrote none of the code read the diff of the tests, the simulator, the models, the planted bugs, the rig, the Makefile and `.ci` since ba9a1e0c, up to 6b9e90b0.
It also compared the names and build tags of the tests with those of 4e5f285d and 259e59f9. The authors' lists are `changed-checks-grow-*.md`. What is not named here is as strict as before.

It ran six planted bugs whose patches had changed or were new, and each was caught. It ran no model and no stage of the rig.

## Names

Every test that is gone is on an author's list. No ordinary test of 4e5f285d is now expected to fail.
Six of 259e59f9 are: the two of a change of zone, three of floods, and `TestNoGroupStarvesUnderOverloadByLargeWrites`. The last was an expected failure at 4e5f285d too.

## Looser, with a sound reason

| check | what it no longer demands | verdict |
|---|---|---|
| the simulator's `asksInVain` | That a group heals with no vouching while two hosts are dead or in no cluster. | 4e5f285d documents that wait. A host that could answer still fails the run, and no check of safety changed. |
| its rollback of a copy | That a copy rolls back without its anchor. | The refusal is right. The operator must be able to follow its advice, and an original still fails the run. |
| its `checkStillAttached` | That a start which finishes making an old store stale resumes its mirror. | The store resumes none with the verdict `behind`. The exemption is that of `checkStandingsKept`. No script holds the case. |
| its operator, `TestAGroupHealsAfterABlackoutThoughItsLearnersAreEmpty` and three tests of vouching | That a group serves beside erased learners, or after one vouching that leaves out a newer log. | Those runs cannot be told from ones that lose a write. Only availability is given up. |
| its operator, for a sole voter | That one serves among 15 hosts while its keepers are dead. | That wait is new, and on purpose. |
| its seeds | One seed in fifty is another run, with 15 hosts. | The checks are the same. |
| `TestHostsRememberAfterABlackout…` | That `Create` succeeds once every disk is new. | That call could found a second history. |
| `TestFromTheSwitchOnABatchTakes…` | Two syncs. It has four. | 4e5f285d attests each batch. The test is of a form that does not ship, which the store's other tests no longer cover by default. |
| `TestAKindThatCannotBeCompared…`, `TestStatusNamesTheReadOnlyReplicas…` | A commit without `SnapshotsVary`, and a recovery that does not name a silent learner. | 4e5f285d refuses both, and the tests now demand that. Two other tests roll with `NoCompare`, which is what 4e5f285d did, and are as strict. |
| `TestAnOperatorHasTheLastWord…` | 259e59f9's rule for a filled store. | It has 4e5f285d's rule, with the same four answers. |
| `TestKubernetesReschedulesHosts…` | A bare majority, without an anchor. | The new test with a second volume demands it. |
| `TestAnIDIsRememberedUntilItExpires` | That an id is gone a second after `KeepIDs`. | It is kept 30 s longer on purpose. |
| `TestAHostWhoseDatabaseFails…` | That the host stops, if its start has found the damage. | Another test holds the stop. |
| the door's tests | That the head of an unfinished pipeline does not run, that a stopping door waits for ioredis, that a machine keeps its master, that go-redis is answered within 3 s, and node-redis's order in cluster mode. | They went with the guard, and have no expected failures. No write twice and none behind a failure stay tested, on real libraries. Against a door of 4e5f285d the load has no mistakes. |
| the rig's `documented` | `TRYAGAIN` for an untagged command. | `ERR not run` is a refusal too, and may have no effect. |

## Eased without one

| check | what was eased | now |
|---|---|---|
| the two raises under load that were deleted | They began at kv's levels 2 and 3, and the one that stayed begins at 4. | Back, from the stored fleets, as `TestAStoredFleetThatAnEarlierBuildCommittedIsRaisedUnderLoad`. It passed 20 of 20 on busy cores. It restarts the hosts, but on no other build. |
| the simulator's `hasLeaptWithout` | After a leap, any entry from before a host was added excused a replica that set itself aside. | Tightened. |
| its `hasLostItsKeepers` | It vouched for any sole voter that waited, though its keepers could have answered. | Tightened. With both, the package's tests and the seeds up to 5,000 pass, and 8449. |
| `TestALongPipelineOfGoRedisGetsNoError` | It passed because its client waited 30 s, where go-redis gives up at 5 s. | An expected failure again. |
| `TestAPipelineCountsOnceThoughItsRepliesAreTooLargeForTheLink` | It was deleted, though no other test has a real library time out amid its replies. | Back, wrapped. |
| `TestEachPipelineOfGoRedisHasItsOwnDeadline…` | Pipelines of 2,900 commands had become values of 2,900 bytes, and TLS had gone. | Back. |
| `TestStockClientsSeeNoErrorWhileThePasswordIsRotated` | After it had failed, wrapped go-redis was allowed `UNKNOWN`. | **Still looser,** and the door is not mended. The original fails only by chance, so it cannot be an expected failure. `TestAWrappedGoRedisSeesNoErrorThoughItsWriteCrosses…` scripts the case, and is one. It failed 20 of 20. |
| the rig's `behind-doors-level-2` | 4e5f285d commits kv's level 4, so no stage strikes a fleet at its level 2. | **Still looser.** A fleet that f88932a2 has committed stays at that level until it is raised. |
| `TestRandomRecoveriesAmidMoves…`, which is new | After it had failed, it got a pause of a millisecond before each recovery. | The pause is gone, and its author has mended the failure (e3eaf03d). |

## Arguments

**`ResignUnreadable` (797c66c3) stands.** The attack was a `next` of 2 that does not mean a missing entry. A new leader starts `next` beyond its log. Only a rejection in this term brings it to 2, or an answer to the offer of a snapshot that such a rejection led to. Silence does not.
So the leader alone has the entry, among two voters or more. If an append still arrives, its leader has resigned and commits nothing. Any other winner of the next term voids the right.

**Row 14 was done.** Both tests are in 4e5f285d ([driver-91](../bugs/driver/driver-91-upgraded-in-part.md), [driver-92](../bugs/driver/driver-92-export-and-replace.md)), and pass today.

**Row 11 is confirmed in part.** Two recoveries that know nothing of each other cannot be ordered, and to stop both saves no acknowledged write.
[The argument](../design/last-rows-of-losses.md) leaves out the tie, which a wider incarnation would make negligible. So that is unbuilt, not impossible. It too needs a host that was named dead to run on, which the fault model excludes.

**The shorter wait stands as of 7f3f2731, and did not at 717c0580.** The model assumes that a disk from before its host's fence is found out, so that rests on the counts alone. Those had left out retirements.
- A fleet that shrank from 15 hosts to 14 did not fence, while a copy that knew 15 dropped the retired host and did without two more answers.
- An answer gave the fleet's present size, so retired hosts hid as many newcomers, which a fence may have counted.
- A learner whose own copy knew under 15 hosts answered a roll call unchecked, which is the model's `LEARNER_DOES_NOT_ASK`.

All three were found by reading, and are mended. Neither the model nor the simulator retires or adds a host; only the test of the counts does. These remain, and only the periodic notes cover them:
- A deposed leader's log has activated level 3, and the group then withdraws that level and promotes without a fence.
- Outside a fleet, hosts are added after the copy, and are later taken out of `Config.Peers` with no ban. No answer then counts them.

## Promises whose text is narrower than at 4e5f285d

The README's eight promises are not narrower. These are:

| where | how |
|---|---|
| docs/promises.md, on stock clients | Only wrapped ones see no error or duplicate. That is the deliberate break. |
| docs/kv.md, Timeouts | A command is answered within 4 s *of its turn*. A door had answered go-redis and redis-py before their timeouts, whatever the pipeline. |
| docs/promises.md, on passwords | A write without `ONCE` may end in doubt in a rotation. That promise is 259e59f9's. |
| docs/fault-model.md | With fences, two hosts that have heard the newer disk are sure to expose a copy only if they were in its groups then. Any shorter wait has such a case. |
| `Start`, and docs/storage.md | Among 15 hosts or more, a sole voter or a trusted disk waits for five keepers, and a promotion for most of the fleet. |
| docs/limits.md | A vouching may need a restart too, and a group whose learners were erased needs a vouching. |

[The rig's list](../../test/promises/ADDED.md#withdrawn-on-purpose) has the former words of its lines.
