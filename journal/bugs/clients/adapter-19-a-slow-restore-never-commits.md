# adapter-19: a good backup could not be restored if the FSM took over an election timeout

**Found by** a tester of the clients (`clients2/2` and `clients2/3`). The fix of [adapter-5](adapter-5-a-rejected-restore.md) caused it, and no release has it.

**How it showed.** Each `Restore` ended in `ErrLeadershipLost`. In a new cluster it also [stopped that leader](adapter-20-no-state-to-go-back-to.md).

**The cause.** The trial ran inside the leader's `Apply`. Afloat replaces a leader that is slow to apply while its followers are not, and the commit must be of the trial's term.

**The fix.** The trial runs on the goroutine that called `Restore`, between two entries. No command is under way, so Afloat waits for nothing. It holds the machine's locks, so the first entry of a new leader waits for it, and then has the FSM rebuilt as before.

**The cost.** The trial, and with it all commands, waits for a snapshot that is still being written.

**The test.** `TestARestoreMayTakeLongerThanAnElectionTimeout`.
