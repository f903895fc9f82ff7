# Where the pebble backend keeps snapshots

**Problem.** A backend must be complete by itself, snapshots included. In the database they need no second mechanism. But a chunk must be
durable on return, so each goes through the log that votes and entries wait for.

**Built both.** Chunks as keys is commit d7699ce, and passed the same tests. The other is a file for each snapshot, in the instance's own
folder. Ingested tables were not built: a table and a manifest sync for each MiB, to end up with the same bytes in a file.

**Measured** with `-bench Snapshots`, three alternating runs, on a shared 32-core Xeon VM (load
average 35). It writes 16 snapshots of 64 MiB without pacing and keeps 4, while timing small commits.

| | keys | files |
|---|---|---|
| MiB/s | 163, 260, 272 | 198, 138, 291 |
| written per byte | 2.2 to 2.5 | 1.0 |
| peak disk, MiB | 1,294 to 1,439 | 319 |
| peak heap, MiB | 130 to 156 | 12 to 13 |
| median commit, ms | 4.2, 2.0, 2.2 | 1.5, 1.7, 0.8 |
| p99 commit, ms | 25, 14, 6.8 | 8.0, 15, 3.8 |

The rates and the p99 are within this machine's noise. The disk figure for keys predates sweeps, which would have lowered it.

**Chose files.** They write less than half as much, and leave the memtables alone. Two things that the benchmark does not show matter more:
files can be paced, and the log cannot; and a snapshot that does not fit fails by itself, where a failed log write stops the instance.
