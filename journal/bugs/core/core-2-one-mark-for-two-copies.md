# core-2: one mark proved a store and its copy at once

**How it showed.** The store of an idle host was copied, and the copy was started on the same machine while the original ran. Both were proven, with one ticket.
The copy acknowledged five writes and was thrown away. The original and a lagging voter then elected a leader, and a read gave 0.

**The cause.** A mark is named by the store's id, which copies share. Only the store's folder was locked.

**The fix.** Whoever opens a mark locks it until the store is closed (`internal/store/private.go`). The second process is refused with `ErrLocked` before it changes anything.
Once the first has ended, the mark names a boot that only one of the two has had, so the other is behind it. `store forget` takes the lock too, or it would delete the mark of a running host.
If there is no mark yet, both are unproven, and the second to make the mark is refused.

**The test.** `TestACopyThatStartsBesideItsOriginalLosesNoSavedWrite` read 0 after 5 writes without the fix, and sees the copy refused with it. `TestAMarkServesOneCopyOfAStoreAtATime` holds the store to the rest.

**The cost.** One `flock` and one descriptor for each start. `store rollback` and `store forget` on a copy are refused while the original runs, unless they are given another runtime folder.
No format changes. A program from before this change takes no lock.

**Attack.** Someone else read every user of the mark, and the orders in which a store and its copy can start, crash and be rolled back, and found no way for one mark to prove both. The tools that only read a store take no lock on it.
Since storage-1 the first test passes without the lock too, because the copy gets a `Rejoin` for its folder. It fails if folders are not told apart either, and the second test still fails without the lock alone.
