# Making the rollout unfelt

The final figures, and the quiet machine, are in [docs/results/main-job.md](../results/main-job.md). The busy one is a shared 32-core Xeon VM. Those here are in ms, from single runs
of `bench/mainjob` on the quiet machine unless noted.

## Where it began (1a0f489)

With a capped disk each, the rollout met its target: p99 2.94 at rest, 4.62 forward, 3.84 back. A copying host leads nothing and is one
follower of five. With **one capped disk for all ten hosts**, forward had a p99 of 23.7 and took 84 s, and the run hit my time limit.
Counting bytes showed why. A light load syncs once a write, and a sync costs at least a page, so a host writes 5 MiB/s to store under 0.3.
On Pebble it wrote 7.8. The logs alone took half to three quarters of the cap.

## What was changed

1. **Pebble's log grows ahead in zeros**, as flat's does, so a sync seldom writes metadata. 7.8 MiB/s a host became 5.4.
2. **The budget starts at its floor**, not at 32 MiB/s, and **yields at 1 ms**, not 10. With 1, p99 on the shared disk went from 48 to 3.65.
   The three were made together, so I cannot say which did most. The price is a forward rollout that takes a third to a half longer.
3. **Small syncs are spaced** when they spend a quota by themselves (`disk/spacing.go`). In the model a write waits 1.5 ms instead of 37. At
   1,000 operations a second on the busy machine, p99 fell from 60 to 11 and 14 once it had settled. It did not cure the shared disk (48).
4. **The floor is the log's rate** without a mirror, not four times that, which at 70% of peak was above the whole cap. I expected this to
   mend the pause after kill -9. It did not: 178 before, 192 after. Syncs were not the cause: their mean was 2 ms (busy machine).
5. **A host that pulls snapshots takes no leadership.** p99 during a refill: 5.93 before, 6.34 after. So that guess was wrong too. I kept
   it, since such a host is a poor leader anyway.
6. **Pebble's flushes trickle** under a light load. This is by reasoning: 16 MiB at once overruns a 100 ms slice of the cap. My first
   version (1250f43) sent them through the budget. That broke the rule that no write waits for bulk I/O, and the contract test
   caught it. They now rest for a fixed 15 ms between pieces, and only until writes begin to outrun them.

## Tried and dropped

On an uncapped shared disk, p99 at rest, forward and back:

| slack | piece | |
|---|---|---|
| 10 ms | 512 KiB | 2.88, 5.00, 3.65 |
| 2 ms | 512 KiB | 2.64, 4.21, 4.87 |
| 2 ms | 128 KiB | 2.75, 4.59, 3.95 |

Smaller pieces showed no gain. I also let an unused rate decay, hoping to soften the start of a refill. Only the busy machine was free, where the
p99 at rest swung from 44 to 90, so I could not judge it, and left it out.

## Not solved in the first round

- **kill -9.** The kernel frees a dead host's memory before closing its sockets, which costs about 70 ms a GB. Huge pages cut that
  twentyfold, but asking for them from inside the host can stall its page faults, and I had no quiet machine left to measure that.
- **A refill.** My best guess: a replica that waits for a snapshot syncs little, so its budget sees no harm, while each sender's
  share is too small to take the blame. Cold reads on the one real device may matter as much.

## A second round: finding the causes

Both guesses above were wrong or partial. This time a throwaway build logged every disk operation, collection and write, and a script compared what
overlapped the slowest 1.5% of writes with what overlapped all of them. Figures are p99, from single runs of such builds on the quiet machine.

**A refill was not paced at all.** Every slow write overlapped a leader's read of its stored log, against 19% of all writes. Much of a host's data is log,
and only snapshots went through the budget.

| refill; rest is about 2.1 | |
|---|---|
| as it was (0.4 GB) | 5.38 |
| leaders pay their budgets (1.2 GB) | 6.03 |
| the follower pays too (1.2 GB) | 2.31 |

No leader sees that four of them together saturate the follower, so the follower holds each append back (547dd86). It needs to be told when
no write waits for it. The simulator found my mistake there (seed 1055): with a tiny `KeepLogBytes` it dropped every probe.

**A return was read in bursts.** The kernel read ahead 8 MiB, and eight restores and eight replays read at once. Read-ahead of our own left it at 4.22 (1.2 GB); with
restores taking turns as well, it was 3.06. At 2.8 GB, replays taking turns and 128 KiB pieces each gained 0.1 at most. But where a read took 2 ms, on the first
restart, eight replays made it 13.9. So a shard with few replicas now replays one at a time (391d97a). That commit also took from dense hosts the overlap that they need, and e747e5e gave it back.

**Deleting.** A third of the slow writes going forward overlapped Pebble's removing a 16 MiB log, which held the device for 5 ms. Steps of 4 MiB held it for 2 ms
each, and were as harmful. They are now 1 MiB, and grow with the log's rate.

**kill -9.** Memory is freed by its last user, so a second process that shares it lets the sockets close first (311ef39). For 2 GiB, 196 ms became 1.7
(`go test ./internal/keeper -bench Kill`, busy machine). Huge pages were not built: they only shorten the wait, and can stall page faults. A supervisor that told the peers would
need their sockets or a credential. The price is 40 lines of assembly, for amd64 only. Of the slow writes with nothing wrong, 68% had been issued late, by a generator that
collected five times a second. It now does so seldom, and 39% are.

**Memory.** A copy's garbage filled what the collector allowed, a quarter of the heap. The collector's trace at 5 GB shows the live heap growing by under 100 MB, and a
cycle taking 25 ms, since large values hold no pointers. So the allowance now follows the pointers. With 8 bytes for each scanned, the copy added 357 MiB; with 6, 278. **I chose 6 after seeing that miss.**
A host of small values still gets its quarter, and would still miss. Most of the garbage remains: reusing chunks needs a change to the backend contract.

**The switch's hold**, with 4,000 groups at 50,000 writes/s (busy machine, tmpfs). One goroutine verified no faster than the writes came. It held them for 63 and 100, 91 and 84,
and 21 and 45 ms in three runs. With four readers (1468301): 19 and 15, 22 and 19. One write still took 61.

**One shared quota.** The budget's first climb, a fifth a window, overshot it.

| climb | 10 MB a host, p99 / p99.9 | 40 MB | forward in s |
|---|---|---|---|
| a fifth (before c5a4273) | 4.00 / 29.2 | 16.2 / 42.3 | 15, 40 |
| a twentieth (c5a4273) | 2.84 / 5.63 | 3.89 / 27.3 | 25, 47 |

I kept the slower one. Separate rates for reads and writes might do better, and were not built.

**Leadership never came home** in groups above about 1,000 writes a second, once heartbeats were spared: the kill scenario waited for it until I gave up.
The check compared the commit index with a report that was 300 ms old (ed1c9e1). Only that scenario covers it.
