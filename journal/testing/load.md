# Measuring without flattering

**Timers.** Latency counts from when a request was due, so the generator's own lateness is in every figure. Sleeping for
100 µs, on a shared 32-core Xeon (`go test ./internal/load -bench SleepLateness -cpu 4`):

| | late, p50 | late, p99 |
|---|---|---|
| `time.Sleep` | 0.99 ms | 1.82 ms |
| `nanosleep` | 0.08 ms | 0.15 ms |

A write on that machine takes about 1.2 ms, so Go's timer would have nearly doubled it. On Linux the generator calls `nanosleep`.

**Phases.** The generator learns of work on a host by polling, and so late. Booked at once, the drain, which comes first,
would count as rest: that improves the touched figure and worsens the baseline, and both flatter the ratio. So samples wait
for the next poll, and count as touched if either poll says so. The price is up to one poll's worth of quiet writes among the touched, at each end.

**Falling behind.** At `--rate 400000` one generator sent about 156,000 requests a second, and at the end simply dropped what
was overdue. Its lateness (p99 1.8 s) was the only sign. The report now says how far behind it ended.

**Checking.** Recording the history for a full check of linearizability takes memory for every request. The ledger keeps a
few numbers for each key instead. The hard part is a hot key, whose writes always overlap, so that "the last acknowledged
version" is not defined. Each value therefore carries the lowest version that was still in flight when it was written: once
it has been acknowledged or seen, everything below that is stale. `TestEachPlantedBugIsCaught` plants six bugs in the real state machine.
