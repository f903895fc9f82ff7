# fleet-33: the survivor with the longest log was never refilled after it had lost its files

**Found by** an independent check of the library's promises, on real processes.

**How it showed.** Three hosts of five were gone. Host 4 had the whole log and no book, and host 5 a book and a shorter log. The recovery was refused until host 4 was given up, with three acknowledged transfers.

**The cause.** A replica offered, or took, a snapshot only as far as it knew the log to be committed. After a restart only a leader said how far that was.

**The fix.** A replica without a leader takes its own files, and a peer's snapshot of its history, as proof that their last entry is committed, if its log has that entry.

**The test.** `TestASurvivorThatHasLostItsFilesIsRefilledWithoutALeader` failed without the fix.

**The cost.** None.

**What is left.** If the longer log begins after the other's ends, nothing joins the two, and the command's advice to give that host up stands.
