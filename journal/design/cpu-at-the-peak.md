# CPU at the peak

**Decision:** a kind can let `Apply`'s buffer be used again. Commands are not packed into entries.
**Holds:** yes.
**Code:** `Kind.ReuseData`, in `internal/machine/batch.go`.

## The problem
A write of 256 bytes allocated about 3.8 KB over five replicas, by a count from the code. A third of that was the copy that keeps `Apply` from changing the log.

## Options
- **No copy** would let an application change the log. Giving a follower's machine the log's own bytes once they are synced would need proof that no mirror and no queue still has them.
- **One buffer for every batch, by default.** The documents say that a batch is valid only during the call. But a machine that keeps `Data` works today, and its state would be overwritten without any error. So the kind must ask for it.

[hand-offs.md](hand-offs.md) has the method. These are bursts of one group on flat, in two series.

| CPU a write, µs | first series | second |
|---|---|---|
| f88932a2 | 11.3, 11.6, 11.4 | |
| this build, at its defaults | 11.7, 12.6, 11.1 | |
| `ReuseData` alone | 11.7, 11.7, 10.9 | |
| `TuneCollector` alone, on f88932a2 | | 9.2, 8.1, 9.1 |
| both, as `afloat host` has them | 8.1, 8.3, 8.2 | 8.1, 8.4, 7.8 |

On a busy machine, with two threads a host, `ReuseData` alone took 7.5 and 7.2 to 6.4 and 6.7. **The aim of 4 is missed, and the defaults gain nothing.**

We had guessed that a third less garbage would save a seventh of the time. But the benchmark's heap is tiny, and raising the collector's allowance gains far more. A library must not do that unasked.

## What limits it
With both, on the busy machine, a write took 6.4 µs, and no part stands out.

| part | share |
|---|---|
| system calls: four streams, and five writes and syncs | 23% |
| copying: into frames, out of them, into flat's buffer, and for `Apply` | 16% |
| checksums: of the wire's frames, and of flat's records and frames | 10% |
| allocating | 7% |
| the load generator | 6% |
| collecting | 4% |

Packing would remove only what is paid for each entry: the log's tail, dispatching, decoding the request, and a short checksum. Those add up to about a fifth, which is what the review's sketch gained.
That would not reach the aim, needs a new level, and ends one command an index. So it was not built. Getting to 4 needs buffers whose owners are counted, from the socket to the disk, so that nothing is copied or collected.
