# storage-43: a host whose files were deleted went on acknowledging writes

**Who found it.** An independent test that replayed other systems' public reports, on real processes.

**How it showed.** Everything in a running host's folder is deleted, and the folder stays, as a mount point does. Status stayed healthy and `safe-to-stop` allowed a second host of three. Writes were then acknowledged that were on one disk.

**The cause.** Only the folder's identity was watched. Writes and syncs of a file without a name succeed.

**The fix.** Five times a second the store checks that each file which the authority has open for writing is the one that its path leads to (`internal/store/names.go`), also in a folder given by `--into`. If not, it stops.
To close such a file would end what may be the last copy of its writes, so the store first copies it back under its name, if the folder is still there. The loss of any other file has the authority checked.

**What was not chosen.** A look before each acknowledgement would put two system calls for each open file on the write path. It would gain little: a file that is deleted just after the acknowledgement loses the same write.

**The tests.** `TestAStoreStopsOnceAFileThatItWritesHasLostItsNameAndPutsTheFileBack`, `TestAStoreStopsOnceItsAuthoritysFolderOnAnotherDiskIsGone` and `TestAFileThatOnlyAStartReadsIsWrittenAgainSoonAfterItIsLost`.

**The cost.** At most about 1,300 looks a second for each backend and kind of file, beside the write path. Each call on a file passes through one more wrapper.
