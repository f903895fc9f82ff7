# money-16: large commands starved a client's small ones

**Who found it.** A tester of the kit's clients.

**How it showed.** While some goroutines sent commands of over 64 KiB, the same client's small commands to that group were never sent.

**The cause.** A batch waits until fewer than two writes are under way. Large commands went at once, but counted as under way.

**The fix.** They no longer count.

**The cost.** None.

**The test.** `TestLargeCommandsDoNotKeepASmallOneWaiting`.
