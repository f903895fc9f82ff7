# library-6: the ledger acknowledged a transfer that it did not book

**How it showed.** `rent-m%FCller` and `rent-m%F6ller` both got 204, and one was booked.

**The cause.** The command is JSON, which turns each byte that is not UTF-8 into U+FFFD. Names of accounts fell together in the same way, and so did escapes of lone surrogates. A second entry in one body was ignored.

**The fix.** Each of those gets 400 (`examples/ledger/api.go`). An id that really holds U+FFFD is still taken, so a transfer that was booked under one can be reversed.

**The test.** `ids_that_are_not_utf8_test.go`. Without the fix 200 cents were acknowledged and 100 booked.

**The cost.** An account's name cannot hold U+FFFD.

**Attack.** Both tests fail without the fix. Reading found no other way for two ids or names to become one.
