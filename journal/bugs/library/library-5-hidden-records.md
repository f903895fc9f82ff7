# library-5: one bit in the ledger's file booked retries twice

**How it showed.** A bit in a leaf page's count hid four transfers. Their retries were booked again, 504 cents for 500, and `Snapshot` wrote the short book without an error.

**The cause.** Each record that was found was checked, and nothing showed that one was missing.

**The fix.** A second bucket lists every key with its record's checksum (`examples/ledger/book/list.go`). Each lookup and each walk compares the two, and a difference is `ErrStateDamaged`.
A count that `Open` checks would have been cheaper, but misses a page that rots while the book is open. A file without the list, or one that an earlier build has written since, is listed when it is opened,
once its accounts are shown to add up to its entries. Earlier builds ignore the bucket, and snapshots have the same bytes.

**The test.** `hidden_record_test.go`. Without the fix it gave 504 cents and a short snapshot. With it both calls report damage. One file was also passed back and forth between ea7e7c7 and this build, up to 360,000 transfers, and both gave the same snapshots.

**The cost.** A transfer writes twice as many keys, in the same transaction, and the file is larger by a key and four bytes for each record. The first opening of an old file reads all of it. Not measured.

**Attack.** One bit was turned at each of 1,160 places in the heads of a book's pages, and every transfer retried. None was booked twice, and no snapshot was wrong. The search found [library-14](library-14-a-cycle-in-the-book.md), which is older than the fix.
