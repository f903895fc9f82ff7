# The check of every promise

[The rig](../../../test/promises/README.md) runs real processes under faults, and holds what their clients saw against [the list of promises](../../../test/promises/AT-93481c62.md).
At d0ea8a41 it judged 126 of the 249. The others have tests of their own at most.

[The check of release 0.1.0](release-0.1.0.md) is the latest. [The one before](rehearsals-and-speed.md) ran the stages that its changes called for.

## The latest whole run
| 8435d5cd | 701 | all 76, eight at a time, on a crowded machine | No wrong answer, lost write or crash in 7.15 million answers. Five promises are broken (`docs/results/promises/8435d5cd-seed-701.txt` in commit ba9a1e0c): 17 and 76 by bugs, and 37, 40 and 126 where the rig was outdated or wrong (v) |
| 5025ed06 | 704 | all 90, likewise, at a load average of up to 235 | No wrong answer, lost write or crash in 7.59 million answers. Three promises are broken (`docs/results/promises/5025ed06-seed-704.txt` in commit ba9a1e0c): 8, 59 and 76, by two bugs. Two stages are undecided (w) |
| from 1626a6c9 on | 701, 702 | the new stages as they were written, and some after their mends | No wrong answer, lost write or crash. Five promises are broken (`docs/results/promises/in-parts-seeds-701-702.txt` in commit ba9a1e0c): 9, 59, 76 and 136 by bugs, and 40 by a draft of `doors` (w) |
| 7abc99b1 | 701 | `members-mixed`, `long-trips` and `behind-doors` | All passed. The table was not kept |
| 9a422c58 | 705 | all 90, eight at a time on four cores each, in 13 minutes | No wrong answer, lost write or crash in 8.38 million answers. One promise is broken (`docs/results/promises/9a422c58-seed-705.txt` in commit ba9a1e0c): 76, in the set-up of `payments`, where the rig was probably wrong. 139 held, and four were not exercised (x) |
| 9a422c58 | 705 | `payments`, after its mend | It passes (`docs/results/promises/9a422c58-payments.txt` in commit ba9a1e0c), so 137 and 142 held too. No stage tries 143 or 144 |
| eeb523a9 | 801 | those 90, four at a time, at a load average of up to 185 | No wrong answer or lost write in 7.55 million answers. Three promises are broken (`docs/results/promises/eeb523a9-seed-801.txt` in commit ba9a1e0c), all where the rig was outdated: 29, 76 and 126. One stage is undecided (y) |
| from eeb523a9 on | 801, 802 | 15 new stages and `payments` as they were written, and the three that were outdated | No wrong answer or lost write. One promise is broken (`docs/results/promises/in-parts-seeds-801-802.txt` in commit ba9a1e0c) by a bug: 114, and with it 169. The other findings are mistakes in drafts of the rig (y) |
| 3f91b733 | 804 | all 105, five at a time, at a load average of up to 180 | No wrong answer or lost write in 9.88 million answers. Five promises are broken (`docs/results/promises/3f91b733-seed-804.txt` in commit ba9a1e0c): 153 by a bug, 93 and 138 by limits of time, and 76 and 148 where the manual and the rig were wrong. One stage is undecided (z) |
| 9022a057, c02e5dd0 | 804 | eleven, after more changes | No wrong answer or lost write. `fleet-backup` breaks 153 again, and passes after the fix (`docs/results/promises/in-parts-seed-804.txt` in commit ba9a1e0c). The others pass |
| fbeabc8f | 805 | all 105, once each, eight at a time on four cores each, in 13 minutes | No wrong answer, lost write or crash in 10.04 million answers. One promise is broken (`docs/results/promises/fbeabc8f-seed-805.txt` in commit ba9a1e0c): 140, in `narrow-leader`. 172 held, and 174 to 179 have no stage (aa) |

`make promises SEED=1501` at d0ea8a41, on 24 cores of one virtual machine, whose other cores ran other checks. The table (`docs/results/promises/d0ea8a41-seed-1501.txt` in commit ba9a1e0c) has each stage and promise.

**No write was lost, and none of 6.3 million answers was wrong.** 125 promises held, and one was broken.

| promise | what broke it | state |
|---|---|---|
| 114: stock clients see no error | Pipelines that need longer than their client waits, or more memory than a connection may have, were refused in part. | [Open](../../../docs/reference/known-issues.md#stock-clients). |

[The journal](../../testing/rig-runs/README.md) has every earlier run, the bad ones too, and [an independent check](../../testing/last-record.md) of the same code with stock clients.
- (v) With one host unpowered, `status` with a timeout under 8 s said that no host answered (76). A leader that froze soon after its start cost 0.84 s, in two cases of four (17), which a2c5ad19 mended.
  For the other three, see [what changed in the rig](../../testing/changed-checks-promises-of-speed.md). On that commit, the simulator's 20,000 seeds from 9,500,001 passed.
- (w) A move never ended if its leader was to hand over to a voter on probation (76, and 8 only because the wait followed a blackout). Status called a group with two of three replicas on probation impossible to compare (136). dc5eb839 mended both.
  The first rollout of a service of the kit had no way back (59), which 20c45913 mended. A group whose surviving voters were all on probation paused for 2.26 s (9). Such a leader now serves after half an election timeout.
  With seed 704, stalls of the machine left `behind-doors` and `long-trips` undecided: two pipelines of go-redis were refused after 3 s, and four in five writes of two jumps in load as overload.
- (x) The stage placed a hold without waiting for the message that funds its account. A refusal would be repeated for every retry with that id. The reply was not recorded, so that cause is inferred: in the second run, that account's first reading was 0.
  No other stage was undecided, or was run again. The stores, backups and exports of earlier builds opened whole.
  Of the simulator's 20,000 seeds from 9,600,001, one failed, and not in safety: in 9604976 a healthy idle group does not fall asleep in 40 s. Its leader's seat is not accepted. The cause was not traced.
- (y) See [what changed in the rig](../../testing/changed-checks-promises-operations.md), which also has the bugs that were planted for the new stages. The commits of the later parts were rebased afterwards. Of 24 like findings in the draft of `peeks`, one is kept.
  In `overload-1500`, two commands found no connection while the machine stalled for 355 ms. As a password was withdrawn, three calls of go-redis failed with `EOF`. Probably each retry drew another of the connections that had all been closed at once.
  At 39f9924, the simulator's 4,000 seeds from 10,720,001 passed with `--anchor`. Of its 20,000 from 10,700,001, one raised a false alarm: in 10706188 a host rightly deletes the files of a dissolved group.
  That host is a byte copy that has only ever held the group's tombstone, so the observer knows no incarnation for it, and takes the files for another history's. They have the group's own.
- (z) A host lost power in mid-restore while it was a group's sole voter, and running the restore again did not help (153). c02e5dd0 mended that. For `anchor-fails`, see what changed in the rig.
  93 is as in (l): the counter reached 8,659 of 12,000, which is 13.9 ms a commit, and the median of all other writes was 14.4 ms. In `overload`, 23 commands failed while the machine stalled for up to 389 ms.
  In `flood-of-writes` the payments' p99 was 1.006 s (138). The stage then ran seven times at 9d673e42, each beside a build with a3c1657c reverted. With that commit, the p99 was 745, 996, 840, 966, 826, 761 and 655 ms.
  Without it, it was 776, 786, 763, 727, 655, 738 and 785 ms. That change to admission was taken back. The p99 was 875 ms with seed 805, so it explains only a part.
- (aa) A leader with 8 Mbit/s was replaced after 3.132 s, and the limit is 3 s. In five earlier runs that took 2.1 to 2.6 s. The stage was then run 16 times to find the cause, eight at a time:
  at fbeabc8f it took 2.5, 2.6, 2.8, 2.96, 3.02, 3.03 and 4.0 s, and once the leader changed three times. At 3f91b733 it took 1.9, 2.3, 2.8 and 2.8 s.
  With d8e4f8d2 reverted it took 2.0, 2.5 and 2.7 s, and once the leader changed three times. So that commit probably causes the delay, but not the further changes. Neither is mended.
  Real hosts of f88932a2, of both releases, rolled to this build, back, forward again, and committed. The stored fixtures opened whole. Their test failed until f098a709, since an export now has one more record.
  The simulator's 4,000 seeds from 10,820,001 passed with `--anchor`. **Of its 20,000 from 10,800,001, one failed in safety.** In 10817204 a group is founded on its proposer's own files, whose `Sync` panics before they are stamped.
  The group is then dissolved. Files without a stamp must not be deleted, but after a restart `Machine.DeleteAgain`, which came with 761ae2e7, deletes them. That was mended after this run, and the seed is now a test.
