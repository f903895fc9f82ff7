# library-27: a dissolved group's files stayed for good if Open failed at that moment

**Found by** an independent test of the public API, on real processes.

**How it showed.** One host's `Apply` and `Open` failed for some seconds, and the group was dissolved meanwhile. Its file was still there 40 s after the fault had ended, and nothing was logged.

**The cause.** Only an open machine can delete its files. `Open` was tried once, and its error was dropped. A removal took the same path.

**The fix.** The error is logged, and the deletion is tried again with a back-off, until it succeeds or the host gets a new replica of that group. Damaged or foreign files are left, as before.
The host forgets that debt if it restarts, which is [library-22](library-22-files-of-a-dissolved-group.md).

**The test.** `TestTheFilesOfADissolvedGroupGoThoughOpenFailsAtFirst`.

**The cost.** None.
