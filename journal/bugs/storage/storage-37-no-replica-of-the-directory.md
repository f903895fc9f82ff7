# storage-37: without a replica of the directory, no group could be recovered

**Found by** an independent test of the salvage.

**How it showed.** A single host lost the sector with the directory's founding. Its other groups were salvaged whole, and `group recover` refused them all.
Likewise, a large fleet that had lost the directory's few hosts could never be changed again, though every other host had a copy.

**The cause.** A recovery needed a replica. And a salvaged store disowns its notes, so the host did not even offer its cached copy.

**The fix.** If no replica of the directory answers, and its silent hosts are named dead, `group recover` founds an empty one under the reserved incarnation (`Host.RecoverEmpty`).
That waits for the record, and yields to the old history, like any survivor. It then begins with the newest cached copy, by the op that founds a directory, which every build applies alike.
A host offers a disowned copy if it names the host's own cluster: it is then as good as one that a peer hands on.

**The tests.** `TestASoleCopyWhoseDirectoryHasLostItsFoundingServesItsOtherGroups`, on real processes, failed before. Two disasters of `TestARecoveryIsFinishedWhereverItWasKilled` kill the command at each step.

**The cost.** One new order, which 93481c62 does not know, so the survivor must run this build. No format changes.

**What is left.** A backup has no cached copy, so a restore from backups that all lack the directory is still refused.

**Two mends of the fix.** A host that the directory had once left refused, for its tombstone (`TestTheDirectoryIsMadeAnewOnAHostThatItHadLeft`). And on real processes, the next group's survivor
looked for the directory only on its lost hosts, and the command had to be repeated. A host now asks again as soon as it has found where the directory went (`TestAGroupIsRecoveredRightAfterItsDirectoryWasMadeAnewElsewhere`). Both tests failed first.
