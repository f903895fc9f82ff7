# library-41: the ledger deleted a book that it had never opened

**Found by** an independent test of the library and of storage, on real processes.

**How it showed.** No replica had the state. The operator moved a saved book into place on a running host, as the guide allowed, and restarted it. The stop deleted that book, the only copy of 200 transfers.
The same happened to a book on a volume that was mounted over the folder during a refill.

**The cause.** `Close` asked the open file whether it was empty, and then removed whatever had its name. `Restore` renamed over that name as blindly, and `Sync` vouched for a file that no start would find.

**The fix.** All three first check that the name still leads to the open file. The guide makes that a rule for applications.

**The test.** `TestABookThatWasPutInThePlaceOfAnOpenOneIsKept` failed without the fix.

**What is left.** A file that takes the name between the check and the removal is still lost: no system call removes a name only if it leads to a given file.
The same test found that a host opens no more than about 2,046 books, since each maps 64 GiB. That is open; the others stop with "cannot allocate memory".
