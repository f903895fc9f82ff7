# Measuring traffic, and spreading leaders by it

Decision: each replica counts its requests over two periods of five seconds, and `rebalance` swaps preferred leaders within a cell by those rates.
It holds.
The code is in `internal/replica/traffic.go`, `fleet/traffic.go` and `fleet/leader_load.go`.

## The problem

A review put 90% of 3,000 writes a second on one key. Neither status nor the console showed a rate, no metric counted a request or an error, and `rebalance` went by numbers of groups alone.

## Measuring

The options that lost were judged on paper, and not built.

| option | verdict |
|---|---|
| Subtract commit indexes between two calls | It takes two calls, and sees no reads or errors. |
| The agent samples every group on a timer | It visits 100,000 sleeping groups. |
| Every replica counts what it applies | A host that has just replayed its log, and then leads again, looks hot. |
| A mean that decays | It never reaches zero, and has no span that can be stated. |
| **The leader counts what it appends, and the counts carry the number of their period** | Chosen. The sum over a group's hosts is right across a handover, and old counts expire unvisited. |

A replica has a pointer, and 48 bytes more from its first request. In a CPU profile of `BenchmarkThousandGroups` at 10,000 writes a second, counting had one sample of 1,235. A restart loses a host's part:
during a rollout of 30 hosts in 20 s, 800 writes a second showed as 608 at the lowest.

In metrics a hot group's id is a value, under the label of its rank. As a label it would be bounded in each scrape, but even traffic would go through every group's id in time.

**A wrong guess.** At first every `ErrStopped` counted as an error. A rollout in which no client failed then showed up to 2.9 errors a second. They were reads that hosts on probation sent elsewhere,
which would have made every canary look faulty. Without those, the same rollout showed 0 in all 16 looks.

## Spreading

Moving single leaderships would balance best, but leaves hosts with unequal numbers of groups. `host add`, a repair, a rebalance at rest and every command of f88932a2 even those numbers out, and would undo the work,
unless the directory kept loads. A **swap** keeps the numbers, so it needs no new record and no level. It costs two things: the hottest group's host still leads its share of the coldest, and both hosts must hold both groups, which is rare in a scattered fleet.

Stability comes from two thresholds. A cell is evened out to within 2%, but only if its busiest host loses 10%, and four standard deviations of the count. A cell whose gain is just at that limit can be passed over by one run, and spread by the next.

The busiest host's load over the floor, which is the greater of the mean and the hottest group. Loads are Zipf 0.6, measured with the noise of five seconds, and these are means of 50 seeds
(`TestSpreadingByLoadGainsWhatItSaysAndNoLaterRebalanceMovesAnything`). In none of the 200 was a cell spread twice.

| fleet | before | after |
|---|---|---|
| one cell of 5 hosts, 64 groups | 1.31 | 1.02 |
| one cell of 8 hosts, 64 groups | 1.54 | 1.16 |
| six cells, 200 groups | 1.56 | 1.27 |
| 30 hosts, scattered, 200 groups | 1.49 | 1.29 |

With several cells, the rest would take moving groups between cells, which is not done. Planning for 100,000 busy groups on three hosts took 2.9 s, for 24,914 moves.

On five real processes with 64 groups, on a shared machine, under `afloat bench --rate 8000 --hot-share 0.8` with new keys for each run. Every answer was right, and each second plan was empty.

| run | leaders moved | busiest host's requests a second, by the plan | busiest host's cores over 6 s |
|---|---|---|---|
| 1 | 15 | 2,765 to 1,634 | 0.66 to 0.60 |
| 2 | 18 | 2,447 to 1,638 | 0.69 to 0.61 |
| 3 | 4 | 2,419 to 1,615 | 0.67 to 0.59 |

So the gain in CPU is about a tenth, far less than in requests, since followers store and apply every write too. The idlest host also fell by up to 0.04, so some of that may be noise.
On ten processes at 2,000 requests a second, the plan said 771 to 320, and status showed 332 afterwards. That command took 1.3 s, and the longest pause in it was 16 ms.

## Requests that still ask the whole fleet

`safe-to-stop` could ask only the host's cell. But it would then miss a vote that the directory does not place there, whose leader may be anywhere, so it was left alone.
The console's overview and `CLUSTER INFO` speak of the whole fleet, and already share their answers for a time that grows with it.
