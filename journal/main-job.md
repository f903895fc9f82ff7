# Making the rollout unfelt

The final figures, and the two machines, are in [docs/results/main-job.md](../docs/results/main-job.md). Those here are in ms, from single runs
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

## Not solved

- **kill -9.** The kernel frees a dead host's memory before closing its sockets, which costs about 70 ms a GB. Huge pages cut that
  twentyfold, but asking for them from inside the host can stall its page faults, and I had no quiet machine left to measure that.
- **A refill.** My best guess: a replica that waits for a snapshot syncs little, so its budget sees no harm, while each sender's
  share is too small to take the blame. Cold reads on the one real device may matter as much.
