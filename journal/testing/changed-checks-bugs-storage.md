# Checks of the store that were changed with its fixes

| test | change | why |
|---|---|---|
| `TestASharedSnapshotIsReadByVerifyButByNoSwitch` | It is now `TestASharedSnapshotIsReadOnceByEachSwitchAndByVerify`. Each switch must read the whole snapshot, and less than a chunk more. It had to read less than a chunk. | It demanded the bug [storage-47](../bugs/storage/storage-47-shared-snapshots-at-a-switch.md). |
