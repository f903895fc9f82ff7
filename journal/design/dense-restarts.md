Decision: on a dense shard, short replays get many more places, a busy group keeps its permit while others wait, and no more than 1,024 busy replicas are ticked on each beat. A commit compares up to 256 small groups at once.
Code: internal/background, internal/replica/permit.go and tick.go, fleet/diverged.go, commit.go and balance.go. The program is bench/dense, and [the figures](../results/dense.md) are apart.

# Dense hosts whose clients wait at every group

## The problem

bench/dense read its groups after a restart 1,024 at a time. Real clients wait at all of them at once. With that, **30,000 groups took 23 to 26 s, where 100,000 had taken 9 to 14.**

A count of messages and queues in each second showed a loop. Each elected group must replay a few entries. There were 58 places for that, a place changes hands once in a round, and there were 15 rounds a second.
So 20,000 groups queued, awake. Their heartbeats were four fifths of all messages, and were what made the rounds so long.

## What was tried

These are single runs of 30,000 groups on four cores of a busy machine, on which the same program took 8.7 s once and 14.6 s later. So only the large step counts.

| change, on top of the last | s |
|---|---|
| none | 22.8, 26.4 |
| Busy replicas beyond 1,024 are ticked only for heartbeats, those that wait for a permit once in a timeout, and busy permits are kept until the members have caught up | about 20, 16.4 |
| Places for replay grow by one for every 64 replicas beyond 4,096, and those for restores and loads by one for every 256 | **8.7**, 14.6 |
| 512 permits in place of 1,024; 256 | 13.5; 15.3, beside the 14.6. Not kept. |

**Wrong guess.** We first blamed the beats of replicas with requests, and mended that. It gained little, since permits ran out while their groups stood in the queue for replay. It stays because it bounds a shard's work whatever the requests.

The places have a ceiling of about 1,200 at 100,000 replicas. That many reads can queue ahead of a sync on a slow disk, for a moment after a start. Below 4,096 replicas nothing has changed.

## Pebble

A start looked for each group's last entry in the order of a Go map. No block is cached, so each look read a block from every level. They are now in order, which took that step from 34% of a start's CPU to 11%.

What is left has no one cause. Of 25 s of a host's CPU after its start, the loop has 11, replays from Pebble 4.7, verifying the mirror 3.3, writes 2 and the collector 2.6. The loop is one goroutine, and waits for memory: a replica is 6.6 kB, and an advance takes 7 µs.

Two changes followed from that. They were profiled together, with three hosts on four cores of a busy Xeon VM, so each one's gain is its share of the profile.

| CPU seconds of one host | before | after | |
|---|---|---|---|
| loading logs to replay | 6.1 | 0.6 | One iterator reads all short logs as the host starts (`backend.LogScanner`), into the memory of their replicas. Each load had read a block from every level, on a new goroutine whose stack then grew. |
| the loop | 7.8 | 6.3 | It has no places to hand out for that, and no jobs to take back. |
| the mirror's own work | 4.0 | 1.2 | A mirror that was complete follows the writer, but verifies nothing for 20 s at 100,000 groups. |
| the collector | 3.4 | 1.4 | |
| all after the start | 27.6 | 13.8 | |
| seconds until all serve; the start's part | 26.6 to 30.1; 5.7 to 7.8 | 18.0, 18.1; 5.8, 6.0 | Flat took 11.6; 2.7 there. |

A block cache would have served too, and was not tried: a cached block hides damage from the scrub.

**What stands in the way of 10 s.** The start is one goroutine, and takes 4.9 s of it: Pebble is opened twice, for 1.75 s, the mirror takes 1.6, the replicas 0.7 and the scan 0.6.
The first opening is the trial that keeps a refused store unchanged, and the mirror must be attached before the first write. They could run side by side, which would save about 2 s on two cores.
Then each group holds an election, which writes its state to both backends several times. That is 6.3 s of the loop, which is one goroutine too. So 10 s needs both a parallel start and elections that cost less, or two shards.

## The commit

It compared four groups at a time, and each waited about 95 ms for its followers, which are late and apply late. So the limit is now in bytes: a host with 2,048 groups or more has 64 small ones in hand for each large one.
A state on disk counts as large, since its snapshot says nothing of it. Hashes got places of their own, one for every 16 replicas, or the ninth at once would have missed its checksum. With 33 groups a host nothing has changed.

One request for many groups was not built. The requests are 40% of the hosts' CPU and most of the driver's, but the aim is met without it.
A leader raises 512 groups at a time, where it began all at once and woke them all.

A rollout compared a host's groups sixteen at a time, which for 100,000 would take ten minutes a host. It now has one in hand for every 32 groups, up to 256.
With 8,192 groups on three real hosts, a host's comparison took 3 s in place of 6, in one run on four busy cores. 100,000 were not rolled.

## An idle fleet

The library idled at 0.02 cores, but package fleet looked at every replica four times a second for leaderships to return. That was 0.025 cores for 20,000 groups. It now keeps a line of the groups that it has come to lead, and looks at 256 of them in a round.

It then still measured 0.052. That was the benchmark's doing: it collected the garbage and then measured at once, while Go swept and gave the memory back. It now measures first.
Over 125 s, which include one of Go's periodic collections, a host of a fleet then used 0.030 cores on a busy machine. About a quarter of that is the healer's look at every placement.
Three kills there paused a busy group for 331, 274 and 211 ms, with three hosts on four cores. That was not traced.
