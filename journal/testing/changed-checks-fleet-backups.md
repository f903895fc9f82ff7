# Checks that changed with the backup of a whole fleet

The kit's `Client.Backup` and `Client.Restore`, and the entries that loaded a backup, are gone. No release had them.

| test | change | reason, and replacement |
|---|---|---|
| `TestABackupUnderLoadNeitherMakesNorLosesAMessage` | It saves through `cuts` and `SnapshotAtCut`, and restores with `Machine.Restore`. | Those are the calls that package fleet makes. Load, delays and audit are as before. |
| `TestARestoreRefusesWhatIsWrongAndCanBeRepeated` | It is now `TestARestoreRefusesWhatIsWrongAndKeepsIdsAndTimers`. It no longer checks that a fleet in use is refused, that a half-restored one serves nothing, or that a second run changes nothing. | Package fleet does those now: `TestARestoreBringsBackEveryGroupWithItsIdsBackendAndLevel` and `TestARestoreThatIsCutOffServesNothingAndCanBeRunAgain`. |
| `TestTheFormatsKeepTheirGoldenBytes` (kit) | The golden files were written anew. | The head has lost two numbers, and three operations are gone. |
| `TestTheMoneyAddsUpThroughKillsAWrongClockAndARestore` | It calls `BackupFleet` and `Restore`, on hosts that nobody has founded. | Its checks are as before. |
| The tests that run the commands of a page | They read `docs/host-backups.md`. | The commands moved there unchanged. |
