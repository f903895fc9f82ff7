# adapter-17: FSM.Restore could not reach the store's reader

**Found by** a tester of the clients.

**How it showed.** An FSM that unwraps its reader restored nothing.

**The cause.** It got an `io.NopCloser`, at times around Afloat's own stream.

**The fix.** It always gets the store's reader, in a `raft.ReadCloserWrapper`.

**The cost.** None.

**The test.** `TestAnFSMCanReachItsSnapshotStoresOwnReader`.
