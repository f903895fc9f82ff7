# Overload is refused by a window, at the leader and at each follower

**The problem.** Only memory was bounded. A state machine that did 900 commands a second, and was offered 3,000 for 15 s, caused no `ErrBusy`, 13,000 unknown outcomes,
and no read for 36 s after the load had ended. A write that is in the log can no longer be refused, and every read waits for it. Followers whose disks
were behind dropped appends, which their leaders then read back from disk.

**The options.**

1. *Refuse while the oldest write is too old.* It is one comparison. But all that arrives before the oldest has aged is let in, so the queue grows with the factor of overload.
2. *A window of appended entries,* sized as TCP does, from how long writes take. The rest wait outside the log, where they can still be refused. It needs to know nothing of what the limit is.

We chose 2 (`replica/admission.go`). Followers give each leader credit, a part of what their disks can still queue, in place of dropping appends.

**What went wrong on the way.**

- The first version took the backlog of a failover for overload, and refused 69,274 writes in `TestAStreamThroughAFollowerSurvivesAChangeOfLeader`. Time in the
  queue now counts from `queueingSince`: from when a leader was known, and only while the queue is not being worked off.
- We thought that the leader's window was enough. With the network as the limit and the writes sent to a follower, the queue grew in that follower's connection instead, and a read
  failed after 5 s. A follower now has a window too. It aims at a longer time than the leader's, or the leader's own queue would shrink it to nothing.

**Figures.** `go test -run OverloadOfASlow -v`, one run: three hosts, 45,000 writes of 1 KiB in 15 s, a limit of about 900 a second, and the three limits each through the leader and through a follower.
12,451 to 14,228 writes were done, and all the others got `ErrBusy`. None had an unknown outcome, and there was no election. The first read afterwards took 0.2 to 389 ms.
`TestOverloadIsRefusedAndMovesNoLeader` holds the same at thirty times the limit, on a clock of its own.

**The writes that failed at peak** at a6566c3 got `ErrBusy`, and so were not applied. A repeat with 1,000 groups had 8.6 million, all in the one run that crossed the end of the disk's burst, and none once the disk was steadily slow.

**It collapsed with large writes, and with many groups.** Windows counted entries, at least 8 for each group, and a write that was late was sent again and held against its leader.
So a queue that groups share grew without bound, and the repeats and elections fed it. Windows now count bytes, and come down to one write. A shard remembers how long its slow writes
took, and allows the others twice that, unless only one group is slow. Two groups that are slow for their own reasons do delay complaints and repeats in the rest of their shard. A follower that gets many entries from the leader's host complains only after five timeouts.

| three hosts in one process, 900 KiB/s, 15 s; single runs | before: done, unknown, elections | after |
|---|---|---|
| network, one group, 64 KiB writes | 11, 1,290, 16 | 223, 0, 0 |
| network, one hot group among 30 | 8,680, 18,416, 12 | 13,490, 0, 0 |
| network, 100 groups on one leader, 4 KiB | 98, 29,854, 1,637 | 3,757, 708, 259 |
| disk, 100 groups, 4 KiB | 426, 8,324, 39 | 3,475, 0, 0 |
| one limit on the state machines of 300 groups | 13,508, 5,569, 21 | 14,547, 28, 25 |

We first excused a write only while older ones to the same host were being answered. Answers overtake each other too often for that: 300 groups still held 4,488 elections.
One window for the whole shard would spare the first seconds too, but stuck groups would fill it. It was not built.

**Left.** The windows of many groups together can be more than a link carries in a request's time, and some writes then end unknown until they have shrunk. Writes that each take
about an election timeout to cross a link still cause elections when several hosts send them. The processor as the limit has no test of its own. A write that arrives before the queue is half a timeout old waits up to three quarters of one for its `ErrBusy`; only later ones get it at once.
