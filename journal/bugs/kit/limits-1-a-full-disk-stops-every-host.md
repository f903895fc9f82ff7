# A full disk stopped every host of a kit service, and kept them from starting

**Found by** the testers of stress (`stress/1a`) and of the clients' record (`record/6`). Known as K62.

**How it showed.** Ordinary transfers filled the volumes. Two or three hosts of three ended within seconds, and failed to start with "no space left on device", while the store's reserve lay unused.

**Cause.** The store kept room only for the largest stored snapshot, and the kit's snapshots are thin. So nothing was kept for the kit's write-backs and merges, and its first failed write is final.

**Fix.** `Kind.Room` tells the store what the kit has to spare, after twice its unwritten changes and a merge of its largest group. The smaller of that and the store's own room decides on writes, which is right on one volume and on two.
A merge that does not fit is put off. The database has a reserve of its own, on which a write draws before it waits, and a start may use all of it.
A tick that expires ids passes a full disk, which would otherwise never empty. Package `route` retried a write that full disks refused until its context ended; it now fails with `ErrDiskFull`.

The store's reserve could not be shared: the database opens before the store is locked, and may be on another volume.

**Cost.** Up to 128 MiB more are reserved, and as much as the largest group takes stays free. No format or level changes. The answer of `route` has one more optional field. A host that an earlier release has already filled has no such reserve, and needs some space freed before it starts.

**Tests.** `TestAFullDatabaseRefusesCommandsServesQueriesAndLetsItsHostsRestart`, `TestAFullDiskMakesWritesWaitAndLetsTheDatabaseOpenAgain`, `TestAMergeWaitsForRoom`.
