# app-9: the ledger said that a book did not exist, and booked a transfer from nobody

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A host that was cut off, or had not yet heard of `group add`, answered 404 for a book that had transfers. And a transfer whose `debit` was misspelt was booked against an account without a name.

**The cause.** The example went by its host's copy of the directory, and checked only that the two accounts differ.

**The fix.** It asks the directory's quorum before it says 404, and says 503 if that does not answer. An entry with only one account gets 400. `Apply` has not changed, so old logs replay as they did.

**The test.** Both tests in `examples/ledger/unknown_book_test.go` failed without the fix.

**The cost.** A request for a book that does not exist costs a read of the directory.

**Attack.** Another tester asked real hosts that lagged, and that were cut off. It held.
