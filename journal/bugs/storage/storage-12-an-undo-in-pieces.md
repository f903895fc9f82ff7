# storage-12: a stale take-up could not be undone if flat lacked over 1 GiB of one log

**How it showed.** The undo of a group with 1,100 MiB of log failed. That group stayed stale, and so did every later one.

**The cause.** The undo made one batch of all that a group lacked. Flat refuses one of over 1 GiB, and has then failed for good. The writer merged its queue without a bound too.

**The fix.** The undo copies 128 MiB at a time. Until the last piece the replica is stale, with a state that is trimmed to the log so far, so a crash leaves a whole replica that does not count, and the undo can be run again.
A log must reach its snapshot. So if the first piece would not, the replica comes back without the entries that its snapshot covers. The writer merges no more than 128 MiB.

**The tests.** `undo_of_a_long_log_test.go`: the case itself (`AFLOAT_LONG=1`), a crash at every step of an undo in small pieces, and the writer. Without the fix each fails on a batch that is over the limit.

**The cost.** A log of several pieces is read twice, so that damage in it is met before anything is changed. No format.

**A sibling.** One shard's write was never split, and with a huge `MaxPendingBytes` it could pass 1 GiB, which stopped the host (`TestOneWriteMayBeLargerThanABackendsBatch`, with a smaller limit, failed so).
The writer now divides a write of over 128 MiB between its groups. One group's part stays whole, since its state describes its log, so a shard uses no more than 512 MiB of that setting.

**Attack.** Someone else read the pieces, `dropCoveredLog`, and the writer's bound on merging beside holds, pins and failures, and found no flaw.
A later attack found that small writes were divided too, if they were queued beside a huge one, though a `Write` is said to be atomic (`TestASmallWriteStaysWholeBesideOneThatIsSplit`, which failed). Each piece is a batch like any other to the mirror and the mark.
