# adapter-5: a Restore that the FSM rejected stopped every server for good

**Found by** a tester of the clients, and a reviewer.

**How it showed.** All replicas stopped on the entry, also after restarts. A missing `$TMPDIR` did the same.

**The cause.** The entry was committed before any FSM had seen the snapshot.

**The fix.** The leader's FSM takes it first, after a barrier, while no other command is accepted. Anything but the commit after that makes the leader rebuild its FSM, and `VerifyLeader` waits for that. The upload is kept in the host's folder. A cluster that has already committed such an entry is not mended.

**The cost.** Commands wait for the leader's restore. A cluster that has no snapshot yet takes one first.

**The test.** `TestARestoreThatTheFSMRejectsChangesNothing` and `TestALeaderThatHasTriedARestoreAndCannotCommitItGoesBack`.
