# Open cuts held memory, and each cut held up writes

**Found by** the tester of stress (`stress/5`). K146 has the same cause.

**How it showed.** Sixteen abandoned cuts raised a host's heap from 258 to 1,445 MiB. With cuts one after another, the p99 of writes was 190 to 670 ms.

**Cause.** A capture was a sorted copy of all unwritten rows, made while the group waited, and counted by no pool.

**Fix.** A group passes a cut before the entry changes any row. So those rows are written back in the background, under the head and stamp of the previous entry, and the capture is only a snapshot of the database just after that commit. A replay after a crash passes the cut again.

**Cost.** A cut causes one write-back in each busy group, and its first read waits for that. Writes still wait for a write-back that is already in progress. Captures are no part of the replicated state, so no level changes.

**Test.** `TestACaptureHoldsNoRowInMemoryAndIsMadeAgainAfterACrash`.
