# Checks that changed when `Storage.Backup` was deleted

| test | change | why it is as strict |
|---|---|---|
| `TestAPlainBackupIsPartialIfAnAcceptedStoreLacksOneOfItsGroups`, expected to fail | Replaced by `TestABackupIsPartialIfAnAcceptedStoreLacksOneOfItsGroups`, since the call that it made is gone. | It has the same steps. It demands `ErrPartialBackup` of `BackupWith`, and fails again if a `Backup` without groups returns and succeeds. |
| every other caller of `Storage.Backup` | It calls `BackupWith`, and names groups that the host should hold. | No assertion changed. Where a test expected a partial backup because the store was empty, it is now partial because a named group is missing. |
