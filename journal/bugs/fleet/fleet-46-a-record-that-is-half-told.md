# fleet-46: a record that the survivor had not heard could end both histories

**Found by** an independent attack on the fix of [fleet-30](fleet-30-a-rerun-undoes-later-writes.md), on real processes.

**How it showed.** Ctrl-C came when another host had the record of the directory's recovery, and the survivor had not. That host was down while the lost ones returned, so the survivor yielded to them. The record then stopped them all.
Our own runs showed a lesser case: if the survivor had heard, status advised commands that need the directory, and not the rest of its recovery.

**The cause.** The hosts are told one after another, and the interrupt cancelled the rest.

**The fix.** Once begun, the telling is not cancelled. Status says when the directory's recovery is recorded and unfinished.

**The test.** `TestAnInterruptDoesNotLeaveTheRecordOfTheDirectorysRecoveryHalfTold` failed without the fix.

**The cost.** An interrupt can wait ten seconds for hosts that hang.

## A kill in that moment

A kill of the command or of the survivor did the same, and then every replica was one that had been given up. No command could recover from those: the operator had to export and import a store, or swap folders by hand.
No order of telling closes the gap, since a record and a survivor are on different machines. To tell the survivor first is worse: it alone might then know, be down while the old history takes writes, and return to discard them.

**The fix** is that `group recover` takes a replica that was given up, if no later one answers. So the writes that the old history took meanwhile are kept. It mends the whole kind, such as a recovered group that is lost in turn.
- `RecoverAs` has such a replica run again, stale and under a new boot, as a backup of itself would. Its state machine is opened afresh.
- The plan says that all writes since the earlier recovery are lost. For a group that the directory does not list, every silent host must be named dead, since nothing says where that recovery went on.
- A replica reports its phase in a recovery as a typed field, `status.Group.Recovery`. Only `fleet/recovery_phase.go` still reads the words, for hosts of 93481c62.

**Tried and dropped.**
- To resume under the same boot. The replica took up its old seat again, and was proven within a turn (`TestAReplicaThatWasGivenUpRunsAgainOnlyForALaterRecovery`).
- By reasoning, a mark in the record that the survivor has yielded, which would need no operator. A backup of a survivor could set it for a history that has served, and 93481c62 would ignore it.

**The tests.** `TestTheDirectoryCanBeRecoveredAfterARecoveryThatWasKilledAsItToldTheHosts`, `TestAReplicaThatWasGivenUpIsRecoveredFromAsItIs`, and `TestARecoveryIsFinishedWhereverItWasKilled`, which kills the command after each request, in five disasters.

**What is left.** The group still stops until the command is run again. A survivor on 93481c62 needs the steps by hand. The simulator does not recover from a replica that was given up.
No single stored record has a recovery's plan: a backup would lack a note, and a field of the directory needs a level. Whether the last steps are done is still read from the placement.
