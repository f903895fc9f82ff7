# storage-20: one bit that turned in STORE or in the log while a host was down cost all its replicas

**How it showed.** One bit turns in `STORE`, or in the part of a log that a start replays. The host refused the whole store, and an operator had to move the files away. Where it had the last copy, all its data was out of reach.

**The cause.** The damaged record may be a vote or an acknowledged entry, and a start had no other copy. That was held to have no fix. But a CRC-32C does not only show that one bit is wrong: it says which (`internal/onebit`).

**The fix.** A start turns that bit back, so nothing is forgotten and every replica keeps its standing. An authority that is refused as damaged is opened once more with `Options.Mend`; a mirror never is.
Worse damage to *n* bytes passes for one bit about once in 2^28/*n* times, which is too often for a large entry. So:

| the bit is in | what is done | the second proof |
|---|---|---|
| `STORE`, a state, or the fields of a flat batch, up to 4 KiB | it is put right | they must decode, and each entry of the batch must pass its own checksum |
| an entry or a record of under 512 bytes | it is put right | at that length no damage to four bits or fewer passes for one |
| a longer entry of flat or bolt | the store opens, the entry reads as damaged, and its replica replaces it | nothing of the entry is believed |
| a longer batch in Pebble's log | it is put right | each batch now ends with a CRC-32 of another polynomial |

Two other remedies were weighed. A second copy of `STORE` would go out of date under an earlier build. To open stale with what lies before the damage gives up every later write, where a refusal leaves a complete mirror to go back to.

**The test.** `internal/store/one_bit_test.go`. The three `TestOneBitThatTurns…` were refused as damaged without the fix. Others turn a bit in every byte of a log with votes in it, and plant damage that looks exactly like one bit: that test fails if either second proof is taken out.

**The cost.** Pebble takes one more checksum of each batch, and logs 6 bytes more, which earlier builds ignore; not measured. A long batch that an earlier build logged is not mended.

**What is left.** A start is still refused, with nothing changed, for worse damage than one bit in a record, and for one bit in flat's index, in Pebble's manifest or tables, in `INSTANCE`, or in bolt's keys and pages
(`TestALostSectorOfTheLogDoesNotCostEveryReplica`, `TestOneBitThatTurnsInAnIndexWhileAHostIsDownDoesNotCostEveryReplica`, expected to fail). Only a second copy of each on the disk would mend those, and none was built.
