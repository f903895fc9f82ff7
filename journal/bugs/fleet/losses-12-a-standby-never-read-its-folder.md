# losses-12: a standby found a rotten file only at its promotion

**Who found it.** The list of known bugs.

**How it showed.** By reading: a standby checked its folder only as it started. A file of a quiet group could rot unseen for months, and the promotion then needed the archive, which may be lost with the region.

**The fix.** The standby reads a few groups at each cut, and all in an hour, so the archive replaces a damaged folder while it still can. To read all at once would have kept a promotion waiting.

**What is left.** If a file rots within that hour, or only beneath the page cache, and the archive is lost too, that group has no copy. `promote` then refuses all groups, and deletes nothing. To go on without one group would need an empty state that only its application can make, and whose slots would read as empty. A second copy of each file would double the folder, which a second standby does better. `TestAStandbyWithOneRottenFileStillHasItsOtherGroups` is expected to fail.

**The cost.** The folder is read once an hour.

**The test.** `TestAFileThatRotsInAnOpenCopyIsReplacedWithinOnePassOfItsScrub`.
