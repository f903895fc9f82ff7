# storage-7: damage in the new backend closed the way back

**How it showed.** One entry in Pebble was unreadable, and the flat mirror was attached and sound. After one start, or a `storage verify`, both programs refused to roll back.

**The cause.** Relating the two logs, and verifying the mirror, both read the authority. When that failed, the mirror was blamed: the start took it out of the mark, and a pass detached it after a minute.

**The fix** (`store/sound_mirror.go`). A way back goes on without what the authority cannot read.
- The logs are then related by the terms in their states.
- Entries that were compared before, by a pass or ([within limits](storage-31-a-switch-to-a-garbled-entry.md)) as they were written, are read from the mirror alone. So is a snapshot, which has its SHA-256. A shared one is passed over. So the switch back works too, online and offline.
- A verification waits up to a minute for the repair, and then ends. Its caller gets the damage as an error.
- If the mirror lacks the last batch after a kill, and the authority cannot read that, the start is refused. Serving would acknowledge the batch, and close the way back for good.

**A mirror that was detached, and then lost its power,** was not believed until a pass had compared it again (`TestAHostGoesBackPastADamagedEntryThatItsMirrorHasNotVerified` was refused). But each of its batches was read back before the next,
and the witness leaves a note of the last. If the mirror matches that, it stands in for a damaged entry. `TestAnEntryThatWasNeverReadBackDoesNotStandInForADamagedOne` fails without the note.

**What is left.** An entry that the mirror lacks, or that it was found with in the midst of catching up, cannot be vouched for. If that very entry is damaged in the authority, only `--allow-stale` or a peer helps ([the test](../../../docs/reference/known-issues.md#rollouts-and-rollbacks)).
To make only that replica stale was built and run: the rollback cut its log before the damage, and went on. That test passed, but the sound, acknowledged entry behind the damage was then in neither backend, with no undo, and three other tests failed.
To keep the authority for an undo does not help, since ea7e7c7 makes every replica stale after any such take-up. So it was not kept.

**The tests.** `way_back_after_damage_test.go`, and `TestAVerificationFailsOnDamageThatLastsAndLeavesTheWayBackAttached` (`AFLOAT_LONG=1`). Without the fix the rollback is refused, or the switch never comes. With it the store goes back with everything.

**The cost.** That one start is refused, where the host used to serve with a damaged replica. The checksum of such a switch covers entries that only the mirror could still read. No speed or format.

**Attack.** Someone else read the fallback to terms and the refused start, and found no flaw. Since storage-13 the tests of a power loss no longer reached the reconciler, so cases without a witness were added, which pass.
The simulator then found that a read-back was believed too readily: [storage-31](storage-31-a-switch-to-a-garbled-entry.md). The rule for a mirror that has lost its power was read again, and is under the same limits.
