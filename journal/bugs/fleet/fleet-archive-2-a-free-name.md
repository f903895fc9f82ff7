# fleet-archive-2: an archiver wrote cuts that nothing reads

**Found by** three testers: of backups and restores, of other systems' incidents, and of the design.

**How it showed.** An archiver woke after another had pruned the names behind it, or its volume was mounted late. It reported restorable cuts and a lag of 0.2 s, also past a fence. A promotion had none of the later writes.

**The cause.** `Append` took a free name for proof that it was at the head of the chain.

**The fix.** A cut counts only if, after its write, the archive ends with it and has its predecessor byte for byte. The predecessor is also read before the write, so that a longer foreign chain cannot hide the real head. An archiver that has lost its chain starts over from the archive's head, and drops its snapshots and its choice of what to prune. It lists the head after every failed attempt, and so also no longer depends on a 404 for a missing key.

**The cost.** Two small reads and one listing for each cut. In a folder the listing reads all names.

**The test.** `TestAnArchiverThatWakesBehindPrunedCutsGoesOnFromTheHeadOrMeetsTheFence`, and `TestAnArchiverWhoseVolumeIsMountedLateExtendsTheVolumesChain`.
