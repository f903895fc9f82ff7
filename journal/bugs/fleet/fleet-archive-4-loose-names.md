# fleet-archive-4: other files were taken for the tools' own

**Found by** a tester of backups and restores, and a tester of the guards.

**How it showed.** Pruning deleted `12-2026-statements.csv`. A restore took a copy named `backup-2026-12-31` for the newest backup.

**The cause.** Names were matched by a prefix and leading digits.

**The fix.** Whole names are matched, also for a standby's parts and for unfinished backups. A restore's temporary folder was `afloat-archive-N`, and dead ones were deleted by that name, which a user might give to an archive in the same folder. That prefix has changed, and so has `FILE.partial-N` of a host's backup.

**The cost.** Temporary folders that a killed command of 0.1.0 has left are no longer deleted.

**The test.** `TestPruningDeletesOnlyNamesThatAnArchiverWrites`, and `TestAFolderThatAnOperatorHasNamedIsNeitherTheLastBackupNorDeleted`.
