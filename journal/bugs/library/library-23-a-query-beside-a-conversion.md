# library-23: a query saw half of a conversion of the files

**Found by** an independent tester of the core, on real processes.

**How it showed.** An application with `ConcurrentQueries` locked the calls that the contract names, and converted its files in `Sync`, as the guide says. During an `Upgrade`, 16 of 200 slow reads were wrong by a factor of 100.

**The cause.** `Sync` ran beside queries, and no document said so.

**The fix.** The `Sync` that announces a level waits for the queries that run, and keeps others out. Any other `Sync` changes no layout, and still runs beside them, as the contract now says.

**The test.** `TestNoQueryRunsBesideTheSyncThatChangesTheLayout` failed without the fix.

**The cost.** When a level rises, a replica's writes wait for its slowest query. Each concurrent query takes a read lock; not measured.

**Attack.** Another tester ran the first case again: none of 1,109 reads was wrong. Queries that sleep, or call their own group, delayed an upgrade by 5 s at most, and one that never returns delayed `Close` as long.
