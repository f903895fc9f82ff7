# fleet-archive-15: the archiver built on a lost object

**Found by** the audit of known bugs.

**How it showed.** Later cuts were called restorable, with a normal lag.

**The cause.** The archiver never looked at what it had stored.

**The fix.** It lists what its last cut needs every six cuts, and starts every group from a snapshot if something is missing. A changed byte still shows only in `archive check`.

**The cost.** Two listings, less often in a long archive, and one more read of each cut.

**The test.** `TestAnArchiverThatMissesAnObjectBeginsAgainFromSnapshots`.
