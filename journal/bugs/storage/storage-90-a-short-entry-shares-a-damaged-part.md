# storage-90: a salvage dropped a sound, short entry that shared a part with a damaged one

It broke promise 121, and lost acknowledged writes only where a group has no other copy.

**Who found it.** The rig's stage `lost-sectors`, with seed 1401, once its clients wrote on (1770ab2c). A checker who wrote none of the code traced it.

**How it showed.** One sector was zeroed, inside a value of 4 KiB of group 1. On flat the export also ended groups 2 and 3 there, and lacked 8 of 45 writes. On Pebble it ended group 2, and lacked 4 of 119.
By the record, 8 and 4 are just the numbers of sought writes that those groups took from then on, and each of the groups had a short write under way beside the large one.
The export and the start both named every such group, and the export exited with status 1. The bytes stayed in `set-aside/`, the host caught up from its peers, and no client lost a write.

**The cause.** A salvage keeps or drops a part of a batch as a whole, and a part ended only once it had 1 KiB. So short updates shared their part with the large one behind them, and went with it, however far from them the sector lay.

**The fix.** In a batch of several updates, each is a part. Merely to lower the least size of a part would have left three losses of the same kind:

| what was still lost | fix |
|---|---|
| In flat, an update without entries, such as a vote or a creation, shared the next one's part. | The encoder learns each group's bounds as it goes, and so can end a part after any update. |
| Pebble's parts were listed at the batch's end. A sector there, or one with a chunk's header, cost the whole block of 32 KiB. | Each part ends with its own length and checksum, as in flat. The salvage finds those by the instance's id, and believes no chunk's header. |
| A damaged last batch of Pebble counted only if a sync's stamp followed it. | A part needs no stamp. But a reused log ends with old parts, and a start uses a torn commit's number again, so both are kept out by their numbers. |

No build that had landed wrote Pebble's list, so its reader is deleted. A salvage of flat also no longer names an erased group as left out, which the seal's cut had made it do.

**The tests.** `TestASalvageKeepsAShortEntryInFrontOfADamagedOne` was an expected failure, and is unchanged. `TestALostSectorCostsOnlyTheUpdatesThatItOverlaps` spoils each sector of a mixed batch. `TestASalvageTakesNoPartThatALaterCommitHasOutdated` and `TestASalvageDoesNotCallAnErasedGroupLeftOut` hold the rest.
`TestASalvageNamesEveryGroupThatItLeavesOut` now loses 7, 6, 4 and 4 groups of 40, where it lost 40, 13, 8 and 7.
The rig's stage passes with seed 1401. Real hosts of 93481c62 and f6815574 opened such logs after a kill, on both backends, and served all 576 keys.

**The cost.** About 13 bytes in flat and 26 in Pebble's log for each update of a shared batch, and no more writes or syncs. These runs were on four cores of a busy machine, with one entry of 256 bytes in each update:

| benchmark | written for each byte, before | after | speed, before | after |
|---|---|---|---|---|
| flat, `Commit/groups=32` (3 runs) | 1.09 | 1.13 | median 379 to 445 µs | 371 to 613 µs |
| flat, `Commit/groups=4000` (3 runs) | 1.12 | 1.16 | median 1.62 to 1.87 ms | 1.67 to 1.73 ms |
| Pebble, `Peak/groups=4000/keep=400000` (2 runs) | 2.69 to 2.72 | 2.78 to 2.80 | 403,000 and 405,000 entries/s | 398,000 and 313,000 |

The times are too noisy to show a cost, or to rule out one of a fifth.

**What is left.** What an earlier build has written has coarser parts, or none.
