# storage-83: a salvage dropped the entries beside a finished snapshot, and the back of a batch of Pebble

**Who found it.** It was what [storage-53](storage-53-a-salvage-dropped-sound-entries.md) had left.

**How it showed.** A group that had just finished a snapshot lost its entries behind damage that had not touched it. On Pebble, one lost sector cost every group from there to the end of its batch. Where a group has one copy, those writes were lost.

| cause | fix |
|---|---|
| A snapshot that no state names may have begun a recovered history in the lost batch. Nothing showed that it had not. | Each start lists the groups' epochs in the file `EPOCHS`, and the writer durably removes that before any replica changes its history (`internal/store/epochs.go`). A state whose epoch the file confirms keeps its entries. |
| One checksum of Pebble's log covers up to 32 KiB. Nothing behind damage shows where a change begins, and an entry's data can imitate one. | A large batch ends with a list of its parts and their checksums, which only the log keeps (`backend/pebble/parts.go`). The salvage keeps the parts that are sound. A first version listed only their places, and still lost the whole block. |

To record only the recoveries was rejected: an earlier build records none, so silence would prove nothing. A lowest number for the ordinary snapshots of a run was rejected too, since two lost batches, of two runs, would have joined two histories.

**The same mistake elsewhere.** The front of a second damaged record of Pebble could be taken to follow the commit before the first, with no gap between. It no longer is.

**The tests.** `TestASalvageKeepsTheEntriesOfAGroupThatWasWritingASnapshot` and `TestASalvageOfPebbleKeepsTheSoundRestOfADamagedBlock` were expected failures, and are unchanged. `TestASalvageNamesEveryGroupThatItLeavesOut` now has Pebble lose 13 and 7 groups, not all 40. `TestADamagedSectorOfALargeBatchDoesNotCostAllOfItsGroups` now demands the back of Pebble's batch too.
`TestASalvageJoinsNoTwoHistories` and `TestEPOCHSVouchesOnlyForTheLastHistory` guard the other side.
`TestASalvageKeepsTheEntriesBesideAnUnfinishedSnapshotAndNamesThoseBesideAFinishedOne` demanded the loss. It now deletes `EPOCHS` first, and so holds the same for what an earlier build has left.
On a real host with 32 groups, 64 wrong bytes in Pebble's log cut one group short. 93481c62 and f6815574 opened the same store whole, and salvaged the damaged one with 10 and 11 groups cut.

**The cost.** Two more syncs in a start, and one before the first change of a history in a run. At most 12 bytes for each KiB of Pebble's log, and 35 and one more CRC-32C for such a batch. Earlier builds skip both.

**What is left.** Without `EPOCHS`, which is after a run of an earlier build or one in which some replica changed its history, the entries beside a finished snapshot are still dropped, and named.
Damage to a chunk's header costs its block, and damage to the list all from that block on. What is dropped stays in `set-aside/`.
