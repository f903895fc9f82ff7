# Checks of the store that were changed with its fixes

| test | change | why |
|---|---|---|
| `TestASharedSnapshotIsReadByVerifyButByNoSwitch` | It is now `TestASharedSnapshotIsReadOnceByEachSwitchAndByVerify`. Each switch must read the whole snapshot, and less than a chunk more. It had to read less than a chunk. | It demanded the bug [storage-47](../bugs/storage/storage-47-shared-snapshots-at-a-switch.md). |
| `TestALostManifestCostsNoGroupItsEntries` | It is unchanged, and no longer expected to fail. | storage-38 is mended. |
| the planted bug `switch-reopens-from-the-cache` | It has a new line of context. | The code beside it has changed. |
| `TestAMirrorThatIsSlowOrHangsIsDetachedWhileWritesGoOnAndIsAttachedAgain` | Its three hangs are now `TestAWayBackThatHangsIsDetached…`. Its slow case runs on a mirror that no release needs, in `TestASlowMirrorThatNoReleaseNeeds…`. | It demanded the bug [storage-54](../bugs/storage/storage-54-load-cost-the-way-back.md). |
| `TestAMirrorOnADiskWithSlowSyncsDoesWithoutAWitnessAndStaysAttached` | `TestASlowWayBackHasEveryWriteThatIsAcknowledged` replaces it, and demands a rollback after a power loss. | Likewise. |
| `TestASalvageNamesEveryGroupThatItLeavesOut` | Its damaged batch is tried with entries and without. Each case says how many groups are left out, and exactly those must be named. | With entries, flat now salvages 32 of its 40 groups. |
| `TestACommandThatWaitsForItsCheckDoesNotUndoALaterOne` | It passes a new argument. | The function has one. |
| the rig's stage `failed-sync` | Its migrations have `--yes`. | One to a third backend now asks. |
| `TestNoOfflineToolChangesWhatTheNextStartMakesOfADisk` | After five named fates, verify and export must say that the disk is an old copy. After every other they must succeed. The standings that it demands are the same. | [storage-56](../bugs/storage/storage-56-tools-passed-a-cut-log.md) |
| `TestTheWriterWaitsLessThanAnElectionForAWayBackWhoseOwnDiskHangs` | It is one of the six cases of `…ForAWayBackThatHangs`, with the same limit. | [storage-80](../bugs/storage/storage-80-a-hung-way-back-stalled-its-host.md) |
| `TestNoBackendIsOnTheFileSystemOfTheAnchor` | Without `/dev/shm` it fails, where it skipped. | |
