# storage-15: the mirror was deleted while it had the only sound copy of an entry

**How it showed.** By reading, and then in a test. An entry rots in the authority, and the scrub finds it. Before its replica has replaced it, the disk is short for 20 s, or one write to the mirror fails. The mirror, which had the entry, is deleted.
The two come together, since a repair needs room.

**The cause.** Both rules took the mirror for a copy that can be made again.

**The fix.** While the authority has known damage, a shortage does not evict the mirror, and its room no longer counts as free, so new data is refused in time. A mirror whose write fails then is kept for the operator, like one that differs.

**The test.** The two tests of `shortage_test.go` that end in `TheOnlySoundCopyOfAnEntry`. Without the fix the mirror is gone in each.

**The cost.** If the repair does not fit beside the mirror, the host is full until an operator makes room or drops the mirror. After a failed write the operator must `abort` and `migrate`.

**What is left.** Damage that nobody has read yet, or not since the last start, protects nothing. `storage drop` and a commit delete the mirror whatever the authority's state.
