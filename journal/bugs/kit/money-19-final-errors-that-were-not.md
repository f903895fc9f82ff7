# money-19: two errors were passed on as final, though a retry would have succeeded

**Who found it.** A tester of the kit's clients, by reading. Neither was seen on real processes.

**How it showed.** `DoWithPosition` would pass on `ErrResultLost` or `ErrTooOld` of its entry's request id. A host would answer a request whose body broke off with `ErrInvalid`, which callers take as final.

**The cause.** The first did not use that commands have ids of their own. The second took every error of the JSON decoder for bad input.

**The fix.** The entry is sent again. A body that breaks off gets `ErrUnavailable`.

**The cost.** None.

**The tests.** `TestACommandWithAPositionIsAnsweredThoughItsEntrysResultWasNotKept` and `TestACallThatBreaksOffIsNotCalledInvalid`.
