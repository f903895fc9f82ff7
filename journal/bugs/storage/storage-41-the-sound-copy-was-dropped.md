# storage-41: `storage verify` passed an authority that could not be opened, and `drop` deleted the sound copy

**Who found it.** An independent test of storage, on real processes. It is also what storage-15 had left open.

**How it showed.** 64 bytes go wrong in the authority's Pebble log, Pebble manifest or flat index. `storage verify` and status succeeded, `drop` deleted the mirror, and the next start lost acknowledged writes.

**The cause.** The authority was read through `Entries` and `Replicas`, which answer from memory. A deletion asked only whether damage was already known.

**The fix.** A check of the authority (`internal/store/complete.go`) empties the page cache, reads what a start would, and reads every entry and snapshot. What only a start reads is written again from memory if it is damaged, and read once more.
A verification waits for such a check. So does every deletion of another copy: by a command, a commit, a rollback, a shortage, a failed write, or the release of a former authority.
The check has a goroutine of its own, so a mirror that hangs cannot hold up its own deletion. It may outlast an order, so the host goes on with it, and the command repeats the order while `checked_bytes` grows.

**The tests.** In `complete_test.go`: `TestAVerificationOrADropLeavesAnAuthorityThatAStartCanOpen`, `TestAMirrorIsNotDroppedWhileTheAuthorityLacksAFile`,
`TestNothingDeletesTheMirrorWhileTheAuthorityHasDamageThatNobodyHasRead` and `TestARollbackToAThirdBackendKeepsTheMirrorOfADamagedAuthority`.

**What failed.** The first version flushed Pebble, and did not read its log. A flush needs room, so a full disk went without, and deleted the mirror beside a damaged log. Pebble now keeps a checksum of what it has synced of each log, and is held to that.
Under a quota the first version also hung: the writer waited for the mirror's room inside flat, whose locks held up the check. The batch in flight may now finish from the reserve. `check_without_room_test.go` has both cases.

**The cost.** A CRC-32 of each write to Pebble's log. `drop`, `abort` and the last step of a commit take as long as reading the store within the budget, and `Storage.DropMirror` blocks for that long. A disk that fills suddenly may refuse new data until the unpaced reading has ended.

**What is left.** Damage that comes after its bytes were read. A backend without `Rereader` is checked only by its names, entries and snapshots.

**Attack.** Someone else showed on real processes that a damaged footer of a value file still passed, since Pebble had the file open and the footer in memory.
Each check now has those files opened again by name, so their entries fail and are repaired (`TestAValueFileThatPebbleCouldNotOpenAgainIsDamage`).
The same tester found that a restart during the check forgot the command. It now waits in the file `ORDERED`, and status shows it (`TestACommandThatWaitsForItsCheckOutlastsARestartUnlessAnotherFollows`).
A second tester found that a repeated command could then undo a later one. It now changes nothing if any other has finished meanwhile (`TestACommandThatWaitsForItsCheckDoesNotUndoALaterOne`). One that is syncing just as the check ends can still be undone.
Seed 71102372 of the simulator showed that one failed read passed for damage, so a failed mirror was left to the operator. Each piece now gets a second reading (`TestOneFailedReadIsNotTakenForDamageOfTheAuthority`).

**A race in the check.** `TestAFullDiskCostsNoWriteThoughPebblesLogIsDamaged` failed 34 runs of 960 on busy cores, and rightly: the mirror was deleted beside a damaged log, and the next start lost acknowledged writes.
The check reads the newest logs, as many as Pebble counts. A new log was listed when its file was made, but Pebble counts it only after a sync of the folder. In between, the check read the new, empty log in place of the damaged one.
A full disk makes that likely, since it has Pebble begin new logs. A log is now listed once Pebble reports it, and the unchanged test passed 4,800 runs. `TestRereadFindsADamagedLogWhileTheNextIsBeingBegun` checks at that very moment, and fails every time without the fix.
