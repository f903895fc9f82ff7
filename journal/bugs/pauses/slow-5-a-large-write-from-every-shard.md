# slow-5: every shard of every leader added its large write to one queue

**Found by** two checked runs with a flood of large writes on capped disks, and known in part (the expected failure of several shards).

**How it showed.** Five hosts of four shards had disks of 10 MiB a second, and were offered 53 in writes of 900 KiB. Payments had a p99 of 8.4 s, and 22 groups changed leader. With three hosts of one shard, and writes of 256 KiB, the p99 was 0.4 s.

**The cause.** Three rules looked at one shard or one group, though the disk is the host's.
- A window always lets one write through, and each shard had its own. Twenty such writes are two seconds of every disk.
- A window aims at twice the time of a lone write, so that slow syncs do not shut it. A write that is alone at its leader still queues behind the other leaders', so all windows grew together until the first refusal.
- A leader's disk could lag for longer only if that group's writes queued, and that shard had a backlog. So the groups with only payments changed leader.

**The fix.**
- A host's shards share one window of large writes, and take turns at it (`internal/replica/pool.go`).
- A write does not count as alone if another leader has just sent the shard a large one.
- A leader's disk may lag for longer while any writes of its host queue. The shard's own note of a backlog is deleted.

| payments' p99, on the fake clock, three hosts of four shards, 900 KiB a second | before | after |
|---|---|---|
| disks, three leaders, a flood of 64 KiB | 2.3 s | 0.45 s |
| the same, 128 KiB | 3.2 s | 0.82 s |
| links, one leader, 128 KiB | 1.7 s | 0.40 s |
| links, three leaders, 128 KiB | 2.7 s | 1.0 s |

With five leaders of one shard, the second change alone took the p99 from 1.1 to 0.6 s. On real processes (`limits/6`) the p99 is now 0.65 s, and only the migrating host passes its groups on.

**The cost.** A large write takes an uncontended lock. On those disks of 900 KiB a second, a flood of 64 KiB got 700 to 750 through, where it got 860, and one of 128 KiB as much as before. On links, three leaders got a third more through.
If every sync takes over a quarter of a timeout, leaders that follow each other's large writes now send theirs one at a time, as they did after any refusal.

**What was not built.** Credit from the receivers, which would bound the writes of all leaders together. So a payment still waits for one large write from each leader's host.
Nor is a window's growth limited. A disk that turns slow in the midst of a flood holds up payments once, for 1.9 s in that run.

**The tests.** `TestSmallPaymentsPassAFloodOfLargeWritesFromAllShardsAndLeaders`, and `TestOverloadOfSeveralShardsFinishesWhatItAdmits`, which was an expected failure. Its case of four shards and a write for each second of the link runs only on the fake clock: under the race detector on busy cores, one write in sixty ended as unknown.
