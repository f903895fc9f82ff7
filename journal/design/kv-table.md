# How the service stores its keys

**Problem.** A 4 GiB machine must hold 2.4 GB of values, a host may have 4,000 nearly empty groups, and a snapshot must not
stop writes. A Go map cannot be frozen without copying it, so it was not built.

All figures are from one shared 32-core Xeon, busy with other work, so the times are rough. The ratios of memory are not.

**Options.** Both are copy-on-write B-trees (google/btree), so a snapshot is one clone: 59 ns with a million keys (`BenchmarkFreeze`).

1. A tree of records, with an allocation for each key and each value. It was a throwaway benchmark, and is not in the history.
2. A tree of pages that pack up to 64 records into one slice of bytes. Only values above 255 bytes get their own allocation.

Keys of 16 bytes, a million of them (134,000 for the largest values), on two cores. Option 2 is `go test ./kv -bench Overwrite`.

| value | memory / data, 1 | memory / data, 2 | one collection, 1 | one collection, 2 | overwrite, 1 | overwrite, 2 |
|---|---|---|---|---|---|---|
| 8 B | 3.98 | 1.26 | 64 ms | 5 ms | 2.4 µs | 1.5 µs |
| 100 B | 1.72 | 1.13 | 78 ms | 14 ms | 2.4 µs | 2.3 µs |
| 1,000 B | 1.09 | 1.06 | 18 ms | 15 ms | 2.0 µs | 1.3 µs |

Pages won, since accounts are the small case. Being ordered, they also give equal states equal snapshots. What remains for
large values is Go's rounding to size classes: 1.03 at 1,024 bytes, 1.08 at 5,000, 1.12 at 256 with its key and slice header.
A size just above a class, or just above 32 KiB, wastes more, and was not measured.

**The collector matters more than the layout.** `AFLOAT_LONG=1 GOMAXPROCS=2 go test ./kv -run FullHost -v` fills 33 state
machines with 2.4 GB, and overwrites twice that with a snapshot always open. The peak of the memory that the runtime held:

| values | `GOGC=100` | `GOGC=25` |
|---|---|---|
| 1,000 B | 5.38 GB | 3.34 GB |
| 1 MiB | 4.98 GB | 3.12 GB |

So Go's default does not fit, and a quarter does, which is what `afloat host` allows. This is the state machines alone,
without the log or the backend's caches. Memory outside the Go heap would need no setting, but a state machine has no `Close`
at which to free it, and that was not tried.

Pages that deletions have thinned are not merged. Only empty ones go.
