# Checks of the store that were changed with its fixes

| test | change | why |
|---|---|---|
| `TestASharedSnapshotIsReadByVerifyButByNoSwitch` | It is now `TestASharedSnapshotIsReadOnceByEachSwitchAndByVerify`. Each switch must read the whole snapshot, and less than a chunk more. It had to read less than a chunk. | It demanded the bug [storage-47](../bugs/storage/storage-47-shared-snapshots-at-a-switch.md). |
| `TestALostManifestCostsNoGroupItsEntries` | It is unchanged, and no longer expected to fail. | storage-38 is mended. |
| the planted bug `switch-reopens-from-the-cache` | It has a new line of context. | The code beside it has changed. |
