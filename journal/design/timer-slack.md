# Timer slack

**Decision.** `afloat host` gives all its threads a millisecond of timer slack. A program that embeds the library asks for that with `RelaxTimers`.
**Holds:** yes. It needs Linux, and a build without cgo.
**Code:** `internal/timerslack`.

## The problem
At 1,250 writes a second, Go's monitor thread took 13 to 15% of a host's processor time, and its scheduler 14 to 19%. Both sleep for microseconds:
the monitor for 20 µs after each system call of an idle process, and an idle thread for 3 µs before it steals a goroutine that was just made ready. In a virtual machine each such sleep costs tens of microseconds.
[AIO and io_uring](syncs-that-wake-no-thread.md) had been tried, to avoid the system calls. Nobody had tried to make the sleeps longer.

## Options
One run each, of 1.2 s, on an otherwise idle 32-core AMD EPYC virtual machine, with `afloat+tuned`. All are in µs.

| slack | CPU a write at 1,250/s | on one core | one writer, p50 | one read, p50 | p99 at 20,000/s |
|---|---|---|---|---|---|
| Linux's 50 | 1,514 | 878 | 607 | 179 | 2,335 |
| 200, all threads | 1,366 | 845 | 583 | 167 | 2,271 |
| **1,000, all threads** | 1,166 | 629 | 509 | 128 | 2,095 |
| 1,000, the monitor alone | 1,050 | 702 | 487 | 169 | 2,143 |
| 4,000, the monitor alone | 1,041 | 700 | 543 | 164 | 2,191 |

To reach the monitor alone takes `CAP_SYS_NICE`, and a guess at which thread it is. All threads take one call. Pebble's peak was 738,000 at 19.4 µs without slack, and 731,000 at 16.2 with it.
[The results](../results/speed.md) have three runs with and without. Any Go program can gain so, and so the peers are timed with it too.

## What it costs
- Every timer may be a millisecond later: the wake of late followers, a batch's period, and the application's own.
- A system call that blocks keeps its processor for up to 2 ms. So the sync of a folder now gives its processor up first, as that of a file does.
  Commit 0080d3b5 (branch `next-uncached-calls`) does the same for reads that miss the cache. On one thread a host, replacing a host then had a p99 of 14.5 and 5.8 ms, against 17 to 25 in three runs without, and 15.7 with neither that nor slack.
  So slack is not the cause of that tail, and the commit's gain is unproven.

## What still limits a write, and a read
With one core a host, the aim of twice the floor is met on flat. With six threads Go still wakes a second one for a goroutine that is made ready.
A read has three such hand-offs on the leader. On one core of a busy machine it took 84 µs without slack, beside a floor of 63.
