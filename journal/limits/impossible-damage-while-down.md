# storage-20: one bit that turned in STORE or in the log while a host was down cost all its replicas

Since superseded in part: [salvage](../design/salvage.md) handles the lost sector, and a bit is mended only with a second checksum.

**How it showed.** One bit turns in `STORE`, or in the part of a log that a start replays. The host refused the whole store, and an operator had to move the files away. Where it had the last copy, all its data was out of reach.

**The cause.** The damaged record may be a vote or an acknowledged entry, and a start had no other copy. That was held to have no fix. But a CRC-32C does not only show that one bit is wrong: it says which (`internal/onebit`).

**The fix.** A start turns that bit back, so nothing is forgotten and every replica keeps its standing. An authority that is refused as damaged is opened once more with `Options.Mend`; a mirror never is.
Worse damage to *n* bytes passes for one bit about once in 2^28/*n* times, which is too often for a large entry. So:

| the bit is in | what is done | the second proof |
|---|---|---|
| `STORE`, a state, or the fields of a flat batch, up to 4 KiB | it is put right | they must decode, and each entry of the batch must pass its own checksum |
| an entry, or a record of Pebble's log or manifest, of under 512 bytes | it is put right | at that length no damage to four bits or fewer passes for one |
| a longer entry of flat or bolt | the store opens, the entry reads as damaged, and its replica replaces it | nothing of the entry is believed |
| a longer batch in Pebble's log | it is put right | each batch now ends with a CRC-32 of another polynomial |
| a checkpoint in flat's index | it is put right | its header has such a CRC too, in a word that earlier builds ignore there |
| `INSTANCE` | it is put right | all of its bytes are known |
| a table of Pebble, whatever the damage | it is [made again from its duplicate](../bugs/storage/storage-6-the-scrub-renews-what-a-start-reads.md) | that has a checksum of the whole |

Two other remedies were weighed. A second copy of `STORE` would go out of date under an earlier build. To open stale with what lies before the damage gives up every later write, where a refusal leaves a complete mirror to go back to.

**The test.** `internal/store/one_bit_test.go`. Each `TestOneBitThatTurns…` was refused as damaged without the fix. Others turn a bit in every byte of a log with votes in it, and plant damage that looks exactly like one bit: that test fails if either second proof is taken out.

**The cost.** Pebble takes one more checksum of each batch, and logs 6 bytes more, which earlier builds ignore; not measured. A long batch or a checkpoint that an earlier build wrote is not mended.

**What is left.** A start is still refused, with nothing changed, in these cases. Peers refill the host once its files are moved away, as was seen on real processes of both releases for a lost sector.
- Worse damage than one bit in a record (`TestALostSectorOfTheLogDoesNotCostEveryReplica`, expected to fail). A sector has 4,096 bits and its checksums 64 at most, so what it held is gone. It may have been any group's vote, cut or
  last entry, so every replica would have to start stale, and none could trust its log beyond that place. That is the refill, without an operator to keep the files.
  **Writing each log twice was built and run:** a layer beneath both backends wrote and synced a second file, and a start that was refused tried again with that. The test passed on flat and Pebble, and so did 600 seeds. It was not kept.
  One host on three busy cores went from 4,800 and 4,600 writes a second to 2,200 and 1,600 (`redis-benchmark -c 16 -t set -d 1000`, Pebble), with the two syncs in a row. Every log took twice its room, which neither the reserve nor the backends' sizes counted, and `TestAFailedSyncIsNeitherAcknowledgedNorRetried` failed.
  And a log, unlike a table, goes on growing under an earlier build, which leaves the second file as it was. That then passes for a sound log that lacks acknowledged writes (read, not run).
- One bit in a long record of Pebble's manifest, or in bolt's keys and pages. The engines write those themselves, with no place for a second proof. No mend was built.

**Attack.** Someone else found no wrong data, and added the last row and the manifest (`TestOneBitThatTurnsInAnIndexWhileAHostIsDownDoesNotCostEveryReplica` and `TestABitAnywhereInAnIndexCostsNothing` failed before;
`TestWorseDamageToFlatsIndexDoesNotPassForOneBit` fails without the second checksum). Terms and memberships are in the state, so a start believes nothing of an entry that it passes over. A torn write is not called damage, and a tool that only reads writes no mending back.
But `store verify` had come to say "no damage" of such a store, which an earlier build refuses. It now reports it (`TestAVerificationReportsABitThatAStartWillPutRight`, which failed).
The first two rows rest on one checksum: damage to three bits or more of 4 KiB of fields that still decodes passes for one bit once in 65,536 times, and in 512 bytes damage to five or more once in half a million.
A lower standing would not help there, since a stale replica still believes its own log. It was left so, as the other choice is to refuse every such store.
