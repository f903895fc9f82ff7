# A backup held a log of any length in memory (library-17)

**How it showed.** By reading. A replica whose state machine has failed goes on storing entries, and takes no snapshot. A backup read all of that log into memory, so it could end a host that served other groups.

**The cause.** The log is copied so that a slow reader holds up no compaction, and the copy had no bound.

**The fix.** A backup keeps 256 MiB of a log, plus the size of the group's snapshot, which is more than a log that is being compacted ever has with the default settings. Any rest is checked, and read again as it is written.
If that rest has been replaced by then, the backup fails, and says to try again. A fixed bound would have made that common for a large, busy group.

**The tests.** `TestABackupDoesNotKeepAllOfALongLogInMemory`, on flat and Pebble, held all 8 MiB without the bound. `TestABackupFailsIfALongLogIsReplacedBeforeItsEndIsWritten` shows that two logs are never spliced.

**The cost.** Such a rest is read twice; not measured. A backup can still need as much memory as a group's snapshot is large, which matters for a kind with `Open` and no `Sync`.

**Attack.** A write that replaced the log, and whose sync then failed, was shown by the backend, but never counted. A backup that was under way spliced the two logs, and reported success. It now fails with the store's error
(`TestABackupFailsIfALongLogIsReplacedByAWriteThatStopsTheStore`, which failed first). Under random cuts, compactions, removals and migrations, on all three backends, each of 180 backups was either of one moment, or failed and could not be imported.

**Second attack**, on that mend, by reading only. It held. The writer notes its error before it says that no batch is under way, and counts a batch's cuts under the same lock as its number. So a backup that has seen a batch sees one or the other.
