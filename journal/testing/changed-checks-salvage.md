# Checks that changed with the salvage

| test | change | why it is as strict |
|---|---|---|
| `TestALostSectorOfTheLogDoesNotCostEveryReplica`, `TestAnOlderBackendIsNotTakenUpWithAnEntryThatItHasStoredWrongly`, `TestAHostGoesBackOfflineToANewerBackendThoughItsAuthorityCannotBeRead` | They are ordinary tests now. | They are unchanged. The last passes since its mirror is complete; `TestAStaleRollbackGoesPastAnAuthorityThatItMayNotRead` has the case of one that is not. |
| `TestALostTableThatHasNoDuplicateDoesNotCostTheInstance` | Moved from `backend/pebble` to the store. | The backend must still refuse; it is the store that salvages. The test now also demands that the groups outside the table are whole, and all are stale. |
| `TestABitInALongEntryCostsAtMostThatEntry` | Renamed `TestABitInAnEntryCostsAtMostThatEntry`. Flat must now return a long entry whole. Bolt must report a short one as damaged, where it had to mend it. | Stricter for flat. **Weaker for bolt on purpose:** it has no second checksum. |
| `TestWorseDamageThatPassesForOneBitGivesNoWrongEntry`, `TestWorseDamageToFlatsIndexDoesNotPassForOneBit` | Replaced by `TestWorseDamageDoesNotPassForOneBit`. | They demanded a refusal, which is now a salvage. The new test puts the same pattern at every place of both logs, the index, the manifest and `STORE`, and demands a refusal, stale replicas with logs that they had, or no change. |
| `TestABitAnywhereInAnIndexCostsNothing` | Flat's half is unchanged, as `TestABitAnywhereInFlatsIndexCostsNothing`. Pebble's became `TestABitAnywhereInPebblesManifestCostsNoEntry`. | **Weaker on purpose:** the manifest has no second checksum, so the bit costs the standings. Every entry must still be there. |
| `TestAVerificationReportsABitThatAStartWillPutRight` | For Pebble the bit is in `INSTANCE`, and not in the manifest. It is in byte 26, since that file has 28. | No assertion changed. |
| `TestAnyBitOfSTOREIsMended` | It passes the record's SHA-256. | No assertion changed. |
| `TestTheBytesOnDiskAreFrozen` of flat | The sample has seals. | The fixtures of ea7e7c7 and f88932a2 keep logs without them. |
| the planted bugs `dual-last-batch-unchecked`, `dual-unread-batch-stands-in` and `dual-witness-without-a-note` | They name `TestANoteAloneShowsAWrongLastBatch`. Their former tests stay, unchanged. | The mirror's sums now catch the same fault, so those tests passed with the bugs. The new one has the fault in a group that has no sum. |
| the planted bug `switch-believes-a-read-back` | It also ignores the sums. | For the same reason. |
