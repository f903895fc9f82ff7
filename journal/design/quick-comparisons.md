# A comparison's first look is cheap

**Decision.** Replicas are first compared by XXH3-128, and a replica on probation with fewer peers. Anything but agreement has every member asked, and a difference is confirmed by SHA-256. A start hashes nothing for the markers that it replays.
**Holds:** yes.
**Code:** `fleet/quick_sums.go`, `comparer.compareOnce`, `internal/replica/checksum.go` and `checksum_plan.go`.

## The problem

On thirty one-core machines a host's turn had 12 to 19 s of comparing, and the commit 50. Counters by call stack, and `perf`, showed why. These are for the third of five real hosts with `GOMAXPROCS=1`, 33 groups, 330 MB of values (V) and 1,250 writes a second.
All five shared three cores of a machine with a load average of about 400, so trust the bytes and the CPU seconds. Each cell is one run, and every answer was right.

| hashed, in V, and its CPU seconds | before | after, from this tree's v1 | after, from the real 0.1.0 (only what the new build hashed) |
|---|---|---|---|
| forward | 7.0, 1.69 s | 4.4, 0.15 s | 3.5; 1.07 s with the old build's share |
| back | 5.1, 1.36 s | 4.1, 0.19 s | 2.0; 1.17 s |
| forward again | 7.1, 1.93 s | 4.6, 0.20 s | 3.5; 1.05 s |
| commit | 1.0, 0.28 s | 1.2, 0.07 s | 1.3, 0.09 s |
| a restart | 1.0, 0.26 s | 0 | 0 |

The seven passes going forward were the host's own comparison, four for its peers', one before the last old replica restarts, and one for a replayed marker.
Only the last guaranteed nothing. The one before the last restart is the only evidence of a command on which the new build went wrong after its hosts had passed, so it stays, with every member. So do the comparisons before a rollback's restarts.

## Each change alone

| change | gain |
|---|---|
| No hash for a marker that was in the log at the start | 1 V for each start. A blackout with 450 MB a host cost 1.9 CPU s a host in place of 2.2, in the means of three alternating runs. |
| XXH3-128 | 0.11 to 0.14 CPU s/GB in place of 0.73 to 0.82. The hash alone runs at 15.8 GB/s, and SHA-256, with the processor's instructions, at 1.5. |
| Fewer peers | 1.6 V of 6 going forward. In a cell of five, 23 hashes in place of 30. With small values, where walking the state costs more than the hash, this is the larger part. |

**Against a host of 0.1.0 little is gained.** It takes its SHA-256 for every marker, and the subject must take one too. So four waves of five last as long as before. Only the new peers, the last wave and the commit gain.

## Telling the replicas

| option | verdict |
|---|---|
| Other data in the marker | An old replica would not hash at all, and one is needed as the reference. |
| Capture at every marker, and hash only when asked | Needs no new leader. But a controller of 0.1.0 asks the peers only once the subject has finished, so they would hold their captures, and put off their snapshots, for an unknown time. |
| Tell each peer beforehand, by a request | One more round of requests for each group, and two comparisons of one group would race. |
| **A second no-op entry before the marker** | Chosen. Old builds skip it. An old leader writes none, and then everybody takes a SHA-256, as before. |

A client learns from each answer whether that host heeds plans. Until it knows, it asks for both sums, so its first groups cost what they did. If it is wrong, because a host has gone back, the sums have no kind in common, and it asks again.
`TestSumsOfTwoKindsAreNeverTakenForADifferenceOrAMatch` tries all 4,096 mixtures of four replicas.

The module's v1.1.0 copies its input through a small buffer, and ran at 7.8 GB/s, so v1.2.1 is required. The 64-bit xxhash that we had is too short.
The sum is seeded with the marker's index. It is no cryptographic hash, and need not be: the states that it tells apart differ by a build's mistake.

## Which peers

**Any two peers would have traded a guarantee.** Host 1 runs a rare command wrongly. Host 2 then takes a snapshot on the old build, restarts, and is right. Compared with two old peers it passes, and host 1 serves on.
One old peer and the earliest new one would do, but a restart hides which was earliest, and a refill voids that. So every peer on the new build is asked, which costs little, and only old ones are spared. Where all peers run one build, two are asked.
That makes 3, 3, 4, 5 and 3 hashes for the five waves. `TestAnEarlierHostsWrongStateIsFoundThoughTheNextHostIsRight` has the case.

Nobody is spared if any peer is down, on probation, in a dispute, has taken a snapshot during the rollout or has returned from the new build, or if any of the hosts knows of a difference.
What a spared comparison no longer finds by the way is rot in a spared peer, on a build that an asked peer runs too. That is the work of the background comparison, and of the commit's.

A cheap look that differed still counts among the repeats. Otherwise a state machine whose snapshots agree by chance would get two tries.

## Keeping the sum while loading

Not built, since it would not test what a comparison is for.

- The sum of the bytes that were read tests the disk. A `Restore` that drops a field would pass.
- Replicas take their snapshots at different indexes, so no peer has a sum for that state, and the log after it would go unchecked.
- A running sum over the table, as the kit keeps, would test `Restore`, but no longer `Snapshot`. It cannot be compared with a build that lacks it, and it costs every write.

A pass now costs a tenth of loading, which is all that this could save.

## Comparing each group as soon as it is loaded

A prototype began the host's comparison right after its restart. The peers then hash while the host loads, and each group's sum follows its restore. From the real 0.1.0, in two alternating pairs of runs:

| seconds, mean of five hosts | restart until caught up | comparing afterwards | the host's whole turn |
|---|---|---|---|
| as it is | 2.3, 2.4 | 1.3, 1.4 | 4.9, 5.1 |
| early | 3.2, 3.3 | 0 | 4.7, 5.0 |

The whole rollout took 29 and 31 s as it is, and 31 and 36 early. **It loses:** loading and hashing use the same core, so the time only moves. It is also weaker evidence, since the new build has run fewer commands by then. Its commit is 8a1be47c.
