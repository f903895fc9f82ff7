# storage-49: a stalled reader of a backup held up `storage drop`, which did not say why

**Who found it.** An independent test that replayed other systems' public reports, on real processes.

**The cause.** A backup holds the snapshot that it is writing. If that was superseded before a switch, only the former authority has it, and so cannot be closed. Nothing reported that wait, nor a deletion that failed.

**The fix.** The store's status has the reason (`held_up`), and a command that waits or gives up prints it. To cut the backup off would have traded a wait for a failed backup.

**The test.** `TestADropThatWaitsForTheReaderOfABackupSaysSo`.
