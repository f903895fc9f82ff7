# storage-38: the loss of Pebble's manifest cost every entry in its tables

**Who found it.** A test of the salvage by someone who had not written it.

**How it showed.** The manifest is deleted or damaged, or one of Pebble's two markers is deleted. Every table and value file is sound, and the salvage kept none of their entries.

**The cause.** Only the manifest says which value files a table refers to.

**What failed.** To read the tables alone, and try each value file for a table's references, would be a guess. A value has its index and term, but not its group, so one group could be given another's entry.

**The fix.** The manifest has a duplicate, as each table has (`backend/pebble/manifest.go`). A salvage reads whichever has more whole records, and stands in for a lost marker.
It also reads a sector that gives EIO up to 64 times before it gives that up, which mends a part of storage-36.

**The tests.** `salvage_readable_test.go`. `TestALostManifestCostsNoGroupItsEntries` was an expected failure.

**The cost.** One more small write, not synced, for each flush and compaction, and up to 8 MiB.

**What is left.** A store that 93481c62 opened last, or whose disk is short of room, has no such duplicate.
