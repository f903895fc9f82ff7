# storage-35: the duplicates of Pebble's tables kept their room

**How it showed.** A disk that ran short made no new [duplicates](storage-6-the-scrub-renews-what-a-start-reads.md), but kept those of tables that no compaction replaced, while it might drop the mirror or refuse writes.
And a scrub that made a duplicate just as its table was compacted left it there until the next start.

**The cause.** Only the removal of a table removed its duplicate.

**The fix** (`backend/pebble`). On a disk that is short, the sweeper reads each table that has a duplicate from the device, mends it if need be, and then removes the duplicate. The scrub makes them again once there is room.
After its check of the tables, the scrub removes the duplicates of those that are no longer in use.

**The tests.** Without the fixes `TestADiskThatRunsShortGetsTheRoomOfTheDuplicatesBack` waited in vain, and a new case of `TestNoDuplicateOutlastsItsTable` found the file. Both pass.

**The cost.** While a disk is short, its older tables too have only their parity. They are read once more for that, within the budget. Not measured. No format.

**Attack.** Someone else found that the only sound copy could go. If the sync of a table's mending failed, the table read as sound from the page cache, its duplicate was removed, and the next start after a power loss was refused
(`TestADuplicateStaysOnAShortDiskIfItsTableCouldNotBeSynced`, which failed before). A duplicate now goes only if its table and the folder have been synced, and the device then gives the same bytes for both. That costs two syncs and a second reading for each table.
A duplicate that a passing error has spared stays until its table goes, or until the disk runs short anew.

**A second attack** found that a duplicate which cannot be read for that comparison passed for one that agrees. So rot, a failed sync and a failed read together still cost the table
(`TestADuplicateStaysOnAShortDiskIfItCouldNotBeComparedWithItsMendedTable`). It passes now that `isDurable` also checks the table's own checksums, after the eviction.

**A third attack** repeated those three faults with the rot at 110 places of a table, among them each of its last 70 bytes, which hold the footer. The table was sound after the power loss each time.
