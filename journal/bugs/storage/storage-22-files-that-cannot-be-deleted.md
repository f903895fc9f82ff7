# storage-22: files that could not be deleted filled the disk

**How it showed.** A random test of the store had once grown to 90 GiB, so lasting faults were run against it: 1,500 random ones (a kind of call, an error and a place, at any stage of a migration), and 48 runs of 3,000 writes beside a mirror or an authority that hung, failed or had no room.
No map, list or number of goroutines grew with the writes. The disk did, in two ways.

**The causes.**
- A mirror that fails a write or a deletion is made afresh. If its old copies could not be deleted, one more stayed after each try.
- The authority always tried its oldest dead snapshot first, and flat its oldest dead segment. One that could not be deleted stopped all deleting and reclaiming for good. A snapshot whose deletion failed halfway was not tried again until the next start.

**The fix.** Once two old copies cannot be deleted, a mirror that fails is left to the operator, as one that differs is. A file that cannot be deleted is tried again only when nothing else is to be done.

**The tests.** `internal/store/undeletable_test.go`. Without the fix there were 49 old copies, and a store with 100 KB of data took 4 MB and grew with each write.

**The cost.** None in speed or format. Such a mirror needs `afloat storage abort` and a new `migrate` once the disk is mended.

**The 90 GiB were not seen again.** One thing could explain them, if that test kept something for each step: while a migration waits for the authority's repair, `Store.Work` reports work until the clock has moved on a minute.
So a test that drains the work without moving its clock never ends. The store's own memory did not grow in 100,000 such steps, and a running store takes ten of them a second.

**Attack.** Someone else read whether a snapshot that is put off could be needed again before it is deleted. A dead one is never named again while the store is open, and the list does not outlast that. No flaw was found.
