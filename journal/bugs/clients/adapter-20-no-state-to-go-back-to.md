# adapter-20: a failed Restore stops the leader of a new cluster whose FSM declines snapshots (open)

**Found by** a tester of the clients (`clients2/1`).

**How it shows.** The cluster has had no command, and its FSM declines a snapshot of the empty state. If the FSM rejects the backup, or the leader changes or dies during the trial, that server stops until its snapshot store and its FSM's files are deleted. Each attempt can stop one more server.
At a rejection, version 0.1.0 stops all servers, and hashicorp/raft panics. A change of leader stops no server of 0.1.0.

**The cause.** There is no snapshot to go back to. `raft.FSM` has no method that empties it, and `raft.SnapshotStore` none that deletes.

**What was weighed,** on paper:

- Refusing the `Restore` would forbid the usual recovery from a disaster with such an FSM.
- Assuming that a failed `FSM.Restore` has left the FSM empty could serve half a backup.
- Committing without a trial brings back the worse bug, in which a rejection stops every server.
- Letting the server go on without serving until a later `Restore` commits would save the work by hand. It needs a new state that every read must check, and was not built.

**What was done.** `Restore` now returns the remedy with its error if the server still leads, and no longer waits for ever on a sole voter. `TestAServerWithNoStateToGoBackToNamesARemedyThatWorks` runs that remedy.
