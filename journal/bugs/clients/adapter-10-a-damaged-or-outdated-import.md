# adapter-10: an import spread a damaged entry, or brought the old state back

**Found by** a reader of the manual.

**How it showed.** By reading: raft-boltdb has no checksums, and `Import` may be left set when all new folders go missing.

**The cause.** Only one log was read, and nothing outside the new folders records the move.

**The fix.** The voters compare sums of the entries that they share. An import also waits if a snapshot store has a later snapshot. **Left open:** an entry that only one voter has, and the loss of every new folder, snapshots included. Only a mark in the old folder would outlive that, and the import promises to leave it as it was.

**The cost.** 16 bytes of memory for each old entry.

**The test.** `TestAnOldLogWhoseBytesDifferFromTheOthersIsNotImported` and `TestAnImportIsNotRepeatedBesideALaterSnapshot`.
