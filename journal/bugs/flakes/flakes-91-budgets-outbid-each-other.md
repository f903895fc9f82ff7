# flakes-91: budgets on one disk outbid each other

**Who found it.** CI, in `TestBudgetsOnOneDiskShareIt`: five copies stalled their logs for 20% of the time, where 10% is allowed. The test and the budget were unchanged since 93481c62.

**Why only now and then.** The test is on a fake clock, but the runtime runs goroutines that wake at one instant in any order. One run in 2,400 failed here.
Each goroutine now wakes in a nanosecond of its own, which a seed decides. Of 2,500 seeds, 445 fails, with 24%.

**The cause was in the budget.** A budget that is stalled although it is at its floor takes that for the disk's own noise, and tolerates half as much again.
That assumed that its neighbours had been cut too. One that already tolerates more is not cut. It pushes the others to their floors, they learn its harm, overshoot it, and do the same to it.
In seed 445 the tolerance went from 3 ms to 60 in a minute.

**What was tried.** One of five budgets was started with a tolerance of 15 ms, which makes the bug common.

| rule | seeds with over 10% stalled | a copy beside hiccups, MiB/s (50 needed) |
|---|---|---|
| as it was | 7 of 80 | 101 |
| learn no more than the stall that was seen, or 0.9 or 1.1 times that | 0 of 25 | 10 to 17 |
| learn a fifth more, not a half | 0 of 25 | 17 |
| learn no more than 1.1 times the longest sync | 8 of 80 | 103 |
| forget 30% or 15% at each harm at a high rate | 1 and 4 of 80 | 22 and 39 |
| **learn only from a stall that follows a calm window** | 0 of 80 | 101 |

**The fix** is the last row. A hiccup comes out of calm, while a neighbour's overshoot lasts for window after window.
A disk that is slow in every window is still learned, as its resting latency.

With the fix, all 2,500 seeds pass, and the worst stalls the log for 0.4% of the time.

**The cost.** On a disk with frequent and irregular stalls, a copy is slower, since fewer of them follow calm. An independent test of storage drew gaps and lengths at random, in the model, for 12 seeds each.
With stalls of 8 ms every 50 ms, a copy fell from 98 MiB/s to 58. With 20 to 60 ms every 100 to 300 ms, it fell from about 96 to about 73. It was never held to the floor.

**The test** keeps its limits and its workload, and runs four orders, among them 445. That one fails without the fix.
