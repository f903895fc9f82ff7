# library-21: a machine whose Restore had failed on a disk error was used again

**Found by** an independent tester of the core, on real processes.

**How it showed.** One bit of a snapshot rotted. An application's `Restore` returned that error, half done, as it may. It was called again on the same machine, and a deleted key came back on that replica.

**The cause.** A failure that came from the disk was retried as disk work, and the machine was not closed. `kv`, the directory and the ledger begin each `Restore` afresh, so they did not show it.

**The fix.** The machine is closed after any call that has failed, and the next try opens another.

**The test.** `TestAMachineWhoseRestoreFailedOnADiskErrorIsNotUsedAgain` failed without the fix.

**The cost.** One more `Close` and `Open` after such an error.

**Attack.** Another tester ran the first case again, and the machine was closed. One with its own files was not tried.
