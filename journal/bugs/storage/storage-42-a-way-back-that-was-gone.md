# storage-42: the scrub missed what a start needs, so status showed a way back that was gone

**Who found it.** An independent test of storage, on real processes.

**How it showed.** One bit turns in the flat mirror's index, or its log is deleted. After a dozen scrubs status still said `reversible`, and the old program's rollback failed.

**The cause.** The scrub read only the mirror's entries and snapshots, and through open descriptors. Of the authority it renewed what a start reads, but only warned if it could not.

**The fix.** Each pass reads what the next start of either backend would (`rereadIfDue`, and a check of the authority). A switch does the same for the former authority.
A mirror that fails counts as one that differs, which blocks the way back in status. An authority that fails, and cannot write it again, counts as damage in status.

**The tests.** `TestTheScrubFindsAWayBackThatAStartCouldNotOpen` and `TestAMirrorThatLosesAFileIsNoLongerCalledAttached`.

**The cost.** Each pass also reads both indexes, or Pebble's tables, or bolt's tree, and flushes Pebble.
