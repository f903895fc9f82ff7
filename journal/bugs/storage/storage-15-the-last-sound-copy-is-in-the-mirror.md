# storage-15: the mirror was deleted while it had the only sound copy of an entry

**How it showed.** By reading, and then in a test. An entry rots in the authority, and the scrub finds it. Before its replica has replaced it, the disk is short for 20 s, or one write to the mirror fails. The mirror, which had the entry, is deleted.
The two come together, since a repair needs room.

**The cause.** Both rules took the mirror for a copy that can be made again.

**The fix.** While the authority has known damage, a shortage does not evict the mirror, and its room no longer counts as free, so new data is refused in time. A mirror whose write fails then is kept for the operator, like one that differs.

**The test.** The two tests of `shortage_test.go` that end in `TheOnlySoundCopyOfAnEntry`. Without the fix the mirror is gone in each.

**The cost.** If the repair does not fit beside the mirror, the host is full until an operator makes room, moves the replica or rolls the store back. After a failed write the operator must `abort` and `migrate`, once the damage is repaired.

**What is left.** Damage that nobody had read protected nothing, until [storage-41](storage-41-the-sound-copy-was-dropped.md). Nothing takes the entry from the mirror by itself.

**Attack.** Someone else found more ways to the same loss, each with a test in `shortage_test.go` that failed.
- `storage drop`, a commit, a `migrate` into another folder, and the `abort` that a mismatch advises all deleted the mirror. Each is now refused while there is known damage, and the commit asks again (`TestNoCommandDeletesTheMirrorWhileItHasTheOnlySoundCopyOfAnEntry`).
  That holds even if the mirror lacks the entry too, since one that is not open cannot be asked.
- A mirror that had failed a write was still replaced after `storage verify`, or if it failed at a start or while `STORE` could not be written. The check is now where it is replaced (`TestAVerificationDoesNotCostASpoiledMirrorThatHasTheOnlySoundCopyOfAnEntry`).
