# storage-6: rot in what only a start reads outlived the scrub

**How it showed.** One bit turns in Pebble's log or in `STORE`. The host runs on through any number of scrubs, and its next start refuses the whole store.

**The cause.** The scrub read only entries and snapshots, and Pebble answered those from memory. The same held for flat's index and the states in its log, for Pebble's manifest, options and tables of states, for `INSTANCE`, and for bolt's tree.

**The fix.** Each pass first writes those afresh from memory (`backend.Renewer`). To read them would only tell the operator that the store is doomed.

| | what a pass does |
|---|---|
| `STORE` | reads it from the device, and replaces it if it differs |
| flat | saves a complete checkpoint |
| Pebble | compares the manifest and the options with copies in memory, and mends them in place; checks the tables of states, and replaces them by an ingestion if one is damaged; flushes |
| bolt | puts every value again, which moves the tree to fresh pages. A sibling: an entry whose checksum had rotted left the digest wrong for good when it was dropped. The digest is now added up afresh then |

Writing the states again under one range deletion was tried first. Reads then pass over the damaged table, but in level 0 Pebble does not drop it unread.

**The test.** `internal/store/unscrubbed_test.go` turns a bit at 16 places in each kind of file, and `backend/bolt/renew_test.go` has bolt's cases. Without the fix the next start is refused as damaged.

**The cost.** Once a pass: one index, one flush, or bolt's whole log is written. bolt holds its lock for 4 MiB at a time, and checks each value that it deletes. Writes wait for a flush while Pebble's states are replaced, which is only after damage. Its manifests, up to 8 MiB each, are also held in memory. None of it was measured.

**A lost table.** A table is the only record of which value is whose entry, of which entries were dropped, and for a start of where each log ends. To drop it and keep the votes would take every sound entry in its range too, which in level 0 is every group's.
So each table is now written twice (`backend/pebble/duplicate.go`), and the scrub, a read or a start makes it again, byte for byte. Nothing is guessed: a duplicate has a checksum of all its bytes, its table's name and its instance, and none outlasts its table, also under an earlier build.
`TestALostTableOfEntriesDoesNotCostTheInstance` was refused at its next start before; `duplicate_test.go` has the other cases.
That doubles the room and the writing for tables, which hold the states, about 16 bytes for each entry, and entries of under 32 bytes. There is no further sync. Each table is in memory while it is written. Not measured.

**What is left.** Damage to a log or a manifest that comes after the last pass. A table without a duplicate, beyond three pages (`TestALostTableThatHasNoDuplicateDoesNotCostTheInstance`, expected to fail): one on a disk that is short of room, or that was written by an earlier build
or just before a power loss, until the next pass. A write must not wait or fail for a duplicate, and there can always be one loss more than there are copies.
On real processes the start named the missing file and changed nothing, and peers refilled the emptied host with every write.
A page of bolt's tree whose damage does not make bbolt panic.
The mirror is not renewed, so such rot in it is found by the next start or switch, and costs the mirror.

**Attack.** Pebble's replacement of states held when each of its calls to the disk failed, once or for good, beside writes and with a batch unsynced, and then the process or the power went. These did not hold, and are mended, each with a test that failed:

- bolt took its keys from the pages, so a key that had rotted into another group's **overwrote that group's sound entry**. It also chased a log that grew, and the scrub then read nothing. It now goes by the groups' records as they were when it began.
- bolt's renewal used the last 3 MiB of a real disk, and the instance stopped. It now needs 32 MiB free.
- The scrub held the lock of tidying while Pebble's flush might wait for room, so no dead snapshot could be deleted to make that room. A `Renew` may now overlap with `Reclaim`.
- A table of states whose file was lost passed for one that had been compacted. And one that Pebble's own background work met first stopped the instance for good.
- The tables of entries' keys now have a parity in memory (`backend/pebble/parity.go`), as do those of states. Any three pages are written again, by the scrub or by the read or compaction that meets it. A compaction still stops the instance, but the next start succeeds.
  With one exclusive or, `TestTwoDamagedPagesInATableOfEntriesDoNotCostTheInstance` was refused at its next start, so there is one more for each bit of a page's number. That takes up to 48 KiB and a thousandth of each table in memory, and each pass reads every table. To excise a damaged table was weighed too, but one in level 0 spans every group, whose sound entries would go with it.
- A page of bolt's tree that rotted while it was not in memory stopped the instance, and the next start refused it (`TestRotInThePageOfABranchDoesNotCostTheInstance`). bbolt writes its file itself, so no parity can follow it.
  Whatever meets one now makes the file again (`backend/bolt/rebuild.go`), from the states and the uncommitted entries in memory, and the leaves that are not free. An entry that is not found reads as damaged, its replica replaces it, and the old file is kept. That needs room for a second file, and writes wait meanwhile.

**Attack on the rebuild.** Someone else found that it believed the list of free pages, which has no checksum. With that damaged too, **an entry that had been replaced came back**, and the new file passed every check
(`TestADamagedListOfFreePagesRevivesNoEntry`, which failed). The list is now held against bbolt's memory, and the instance stops if they differ. Memory alone was tried: it lacks the pages that a commit had taken when it panicked.
A write that met the page first still stopped the instance, and under load so did a read. Memory now has a whole batch before the tree is touched, which costs a list of the uncommitted entries
(`TestAWriteThatMeetsARottenBranchDoesNotCostTheInstance` and `TestAPageThatIsLostAmidstWritesCostsNoBatchAndRevivesNoEntry`, which failed).
A crash in a rebuild leaves the old file or the whole new one (read, not run). The parity and [storage-21](storage-21-thousands-of-value-files.md) held, by reading.

**An attack on the duplicates** found one flaw. The table that replaces the states is staged under the same name each time, so the duplicate of an earlier one could be written over it. The next start was then refused for lost commits
(`TestAnEarlierTableOfStatesDoesNotTakeThePlaceOfTheOneThatIsStaged`, which failed). That table now has no duplicate until Pebble has given it a number. No way was found to use a number again beside its old duplicate.
Two smaller flaws, of room alone, are [storage-35](storage-35-duplicates-kept-their-room.md).
The real programs of ea7e7c7 and f331ca7 removed every duplicate when they opened the folder for writing. The scrub then made them again, and the store survived the loss of all its tables.
