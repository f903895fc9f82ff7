# adapter-14: Snapshot failed without a quorum, and skipped the FSM without a new entry

**Found by** a tester of the adapter.

**How it showed.** A survivor's backup failed after 5 s. A second call succeeded without calling the FSM.

**The cause.** It was Afloat's snapshot, which begins with a read index.

**The fix.** In both cases the adapter takes one into the snapshot store alone, which may now be ahead of Afloat's.

**The cost.** One uncontended lock for each batch of commands.

**The test.** `TestASnapshotNeedsNeitherAQuorumNorANewEntry`.
