# Snapshots before the restart, and a wave ahead

**Problem.** Ten aged hosts of 400 MB rolled forward in 146 s; the target is 60. The driver's own lines showed six waves of about 26 s. In each, a host spent 11 s reading its snapshots
and replaying its log, 8 s replacing that log with new snapshots, and 6 s reading those back. The driver's waits came to about a second.

| option | why not |
|---|---|
| Restart the next wave while this one migrates | A group would have one replica down and another about to switch to a new backend. Not built. |
| Read each snapshot back while the next is written | It gains only where reads and writes are capped apart, and the budget is one rate for both. Not built. |
| Take snapshots more often, always | Every host would write more all year, for the sake of one restart. Not built. |
| Do not read a shared snapshot back | The switch would rest on bytes that nobody had read from the device. |

**Chosen.** The migration needs those snapshots anyway, so the host takes them first, on its old release. It then has little to replay, and its snapshots are in the page cache: it is back in 1 to 2 s.
A snapshot takes no replica out of service, so the next wave takes its own as soon as this wave's restarts are over. That gave 65 s.

What was left was mostly the budget, which after a restart climbed from its floor by a twentieth each 100 ms. It now climbs by at least 2 MiB/s until the first harm. Moving 400 MiB on the tests' model of a quota:

| quota, MiB/s | a twentieth: seconds, longest sync in ms | at least 2 MiB/s (kept) | at least 3 MiB/s |
|---|---|---|---|
| 15 | 34.1, 11 | 33.6, 13 | 33.8, 31 |
| 25 | 20.0, 5 | 19.8, 15 | 19.7, 13 |
| 50 | 11.2, 11 | 10.1, 7 | 9.8, 3 |
| 100 | 7.7, 5 | 6.4, 5 | 6.0, 3 |

So a very slow disk pays with a somewhat longer stall. Two rollouts then took 52 and 70 s; [the results](../results/migration.md) have their latencies.

**Not solved.** The budget takes every slow sync for its own doing, and remembers the rate of that moment as the disk's limit. On a real disk with a stray slow sync every few seconds it drifts down to
about 60% of the cap. That is the likely reason why a host of 2.4 GB takes 76 to 85 s there, and took 52 in memory. Trying the same rate again before believing one stall should mend it, at some cost in p99. That was [built later](short-logs.md).

**Wrong guess.** Pebble was suspected of moving gigabytes of entries while dual-writing. With its moves counted, it moved 3 MB while the host wrote 24 GB. The one run that had cost 5.4 bytes a byte was not reproduced.

## A whole wave ahead

On 30 one-core machines with 2.4 GB of values each, the snapshots took a host 60 to 80 s, and all its other steps about 35. The next wave was told to begin only when the slowest host of this one had caught up.
So the snapshots of two waves never overlapped, and each wave waited for the slowest host twice. The next wave now begins as soon as every host of this one has. That also deleted the count of hosts that migrate.

| in one rollout, whose driver was replaced midway | seconds for each whole zone |
|---|---|
| once this wave's restarts are over | 92, and over 81 |
| once this wave has begun | 68 (begun under the old rule), 59, 42 |

Two hosts of a cell then write snapshots at once. [The full-size run](../testing/full-size.md) has the latencies. The driver also leaves out a host that is on its goal's backend already, which it used to ask as well.

Hosts now begin [at the start of the rollout](snapshots-beside-the-canary.md).
