# One admission: flows by size, on windows that know distance and deadlines

**Decision:** a group's writes are three flows by size, as in [flows](flows.md), on the windows of [distance and deadlines](distance-and-deadlines.md).
**Holds:** yes, except where one write from each leader or shard takes most of the request timeout.
**Code:** `flow.go`, `window.go` and `admission.go` in `internal/replica`.

## The problem
Two admissions had been built side by side, and the merge kept the one that refuses a group as a whole. Beside a flood of 256 KiB writes on links of 100 Mbit/s, 925 of 2,400 payments were refused.

## The rules
| rule | from |
|---|---|
| Three flows by size, each with its own windows and its own overload. A larger one aims at a shorter queue. | flows |
| Under overload, a follower that is behind has 256 KiB in flight. | flows |
| Large writes count for half against the memory of small ones. | flows, less its second clause |
| Echoes bound the distance, trains open a window, and a write that could not end in time is refused. Windows go by the owner's clock. | distance and deadlines |
| A leader's window aims at no less than twice what a lone write takes, unless its shard is refusing writes. | new |
| A disk with a long queue gives little credit, and its host sends only small writes. | new |

Deleted from 7998b790: the aim of a sixth while a voter is behind, its floor of four times the quickest commit with that commit's memory, its condition of overload, the doubled aim of small writes, and the separate count of a round's small writes.
Not taken from 259e59f9: `oversize.go`, the threefold queue of small writes, the two round trips of patience, the refusal by a stale timing, the rank of repeated writes, and the wait for a slow disk before a window starts afresh.

## What each part gains
In simulated time, by `go test -tags known_failures ./internal/replica`. Each row adds to the one above.

| | payments beside a flood: cases that fail, of 6 | five hosts: cases that fail, of 32 | unknown outcomes in the worst |
|---|---|---|---|
| 7998b790 | 6 | 4 | 27 |
| flows, and the limit for a follower that is behind | 0 | 3 or more | 22 |
| the floor of twice a lone write | 4 | 4 | 20 |
| that floor at the leader only | 0 | 3 | 20 |
| a disk with a long queue | 0 | 1 | 3 |

On five real processes and four cores, in single runs of `test/promises`:

| stage | 7998b790 | now |
|---|---|---|
| `flood-of-writes`, 2,400 payments | 925 refused, p99 2.4 s | none refused, p99 0.62 s; 0.81 and 0.93 s in earlier forms |
| `flood-in-rollout`, 6,000 payments | 180 refused, p99 2.1 s | none refused, p99 0.63 s; 0.43 s in an earlier form |
| `overload`, `overload-1500` | not run | passed, with no election. An earlier run of both, beside a compiler, was undecided for stalls of the machine |

## The peak, and latency at rest
Timed on 32 quiet cores, alternately, with only the admission changed from 7998b790. Runs last 3 s.

| | 7998b790 | now |
|---|---|---|
| one group, thousand writes a second | 823, 842, 843, 700 | 903, 823, 861, 879 |
| 32 groups | 1,118, 1,369, 1,333, 1,328 | 1,408, 1,462, 1,147, 1,364 |
| one writer, p50 in µs | 855, 915, 743, 875 | 831, 827, 963, 859 |

A first form cost one group 5 to 9%: 730 and 706 thousand, against 768 and 776. It landed each entry in three windows. The leader now keeps one flight for each run of entries, as 259e59f9 did.

## Several shards
Real hosts have up to four shards, and every figure above has one. A shard's lone write queues behind the other shards', so the floor made all their windows grow together.
Three hosts of four shards on the fake clock, eight groups, 900 KiB a second of links or disks, a flood of three times that for 10 s, and 500 payments:

| the floor | payments beside writes of 64 KiB: p50, and p99 | writes of 20 KiB done on slow disks, of about 440 | `TestLargeWritesAreNotRefusedForSlowSyncsAlone` |
|---|---|---|---|
| always | 0.67 to 0.83 s, and 1.4 to 1.7 s | 439 | passes |
| never | 0.27 to 0.38 s, and 0.35 to 0.69 s | 245 | 419 of 500 are refused |
| **until the shard refuses a write** | 0.39 s, and 1.2 to 1.3 s | 347 | passes |

The third keeps slow disks serving, and its price is the start of a flood, before anything has been refused. We take that for the cause of its p99, and did not time the later seconds apart. **So that case misses one election timeout.**
Once overloaded, a host whose every commit takes over a quarter of a timeout sends large writes one at a time, until the load has dropped.

## A burst
The stage `burst` has 524,288 small writes in flight, 128 times what the peak needs, and sends each refusal again at once. Clients and hosts share four cores.
In its first form 7998b790 did 139,000 writes a second of a peak of 253,000, and this design 142,000 of 250,000. That form had eight times the keys in the burst, which made each write dearer.
With the same keys in both phases this design did 193,000 of 214,000, beside 4.4 million refusals and no unknown outcome, and on a busier machine 124,000 of 138,000. 7998b790 was not run in that form. A profile gave a fifth of the processors to reading and refusing, and an eighth to the clients.
Both builds have one to four handovers in it, where a leader's state machine falls behind its followers'. Four runs of this design also had elections that nobody asked for, three in one of them.
A client with one write in flight is refused like the crowd, in a quarter of its attempts, and its p99 was 2 to 4 s.

Three Go clients, each at 3,000 requests a second with two bursts of thirty times that, and 5 s for a request: at 7998b790 two of them had 48,991 and 54,081 failures, and now the three had 0, 0 and 22. Those are single runs, in which the generators were late by seconds.

| tried for the burst | verdict |
|---|---|
| A connection that has had a refusal yields to the network poller before it reads on. | 92% of the peak in place of 90%, which is noise, and the same handovers. Not kept. |
| Stop reading such a connection, or answer its refusals late. | Not built. A door's connection carries every group, so its payments would wait in the socket, where nothing can refuse them. |

## What failed
- **The floor for forwarded writes.** A lone forward waits in the leader's queue, so the follower's window grew, and refusals came late from the leader and not at once from the follower.
  To have a leader's refusal halve that window, close it, or forget its floor left two cases of six failing. So a follower forwards large writes one at a time if a commit takes over a third of a timeout.
- **One threshold for a disk's queue.** From 0.5 to 1 timeout, each left more unknown outcomes, or a handover among equal disks. Credit is cut at half a timeout, and large writes are held at a whole one.
  The five-host cases are sensitive to such details, so these figures are a fit, and not a law.
- **Either half of that rule alone.** Cutting credit at a whole timeout changed nothing. Holding large writes alone left the handover, whose backlog had come from another leader.

## A flood of slow reads
Reads whose queries were slow, with small results, were never refused, so that 4e5f285d's programs had every queued read answered. In a lasting flood they all timed out instead.
Refusing them as large ones are refused would fail a finite burst that used to be served. Now no queued read is refused, but new ones are, at once, when one has queued for a quarter of the request timeout.
At three times the capacity the queue then holds three quarters of that timeout. `TestAFloodOfCostlyReadsIsRefusedAtOnceAndDelaysNoWrite` passes unchanged. A steeper flood still has timeouts among its first reads.
