# storage-89: a lack of inodes used up the reserve, so that no vote could be saved

**Who found it.** An independent test of the fixes to the store, on real processes.

**How it showed.** On ext4 with free bytes and no free inode, `RESERVE` was empty within 3 s of a restart. Once three such hosts had restarted, no group had a leader.

**The cause.** A new file that found no space was given a crumb of the reserve, again and again, though bytes make no inode. Such a disk counts as having no room, so the reserve was not refilled.

**The fix.** On Linux, a new name draws nothing from the reserve while its file system has no inode free.
The same reader saw that flat made `SYNCED` at its first batch, for which an upgraded host would have waited. The start now makes it, and may use a spare inode.

**The tests.** `TestAFileThatFindsNoInodeDoesNotUseUpTheReserve`, which needs to mount a tmpfs, and `TestAStoreThatIsUpgradedWithNoFreeInodeSavesItsFirstBatch`.

**The cost.** One more sync in a start.

**What is left.** A quota of inodes does not show.
