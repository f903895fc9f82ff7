# fleet-46: a record that the survivor had not heard could end both histories

**Found by** an independent attack on the fix of [fleet-30](fleet-30-a-rerun-undoes-later-writes.md), on real processes.

**How it showed.** Ctrl-C came when another host had the record of the directory's recovery, and the survivor had not. That host was down while the lost ones returned, so the survivor yielded to them. The record then stopped them all.
Our own runs showed a lesser case: if the survivor had heard, status advised commands that need the directory, and not the rest of its recovery.

**The cause.** The hosts are told one after another, and the interrupt cancelled the rest.

**The fix.** Once begun, the telling is not cancelled. Status says when the directory's recovery is recorded and unfinished.

**The test.** `TestAnInterruptDoesNotLeaveTheRecordOfTheDirectorysRecoveryHalfTold` failed without the fix.

**The cost.** An interrupt can wait ten seconds for hosts that hang.

**Still open.** A kill of the command or of the survivor in that moment does the same (`TestTheDirectoryCanBeRecoveredAfterARecoveryThatWasKilledAsItToldTheHosts`, expected to fail). All replicas are kept.
To tell the survivor first was rejected. It alone might then know, be down while the old history takes writes, and return to discard them.
