# What limits the aims that are missed

**Decision.** Background work stops every 0.2 ms, small replicas are hashed one at a time, logs grow in one direct write, and each core replays a log. Commands are not packed into entries, and flushes are not paced.
**Holds:** yes. [The results](../results/speed.md) say which aims are missed.
**Code:** `internal/background`, `fleet/rollout_probation.go`, `disk/grow.go` and `backend/pebble/options.go`.

Unless it says otherwise, a figure is one run on an otherwise idle 32-core AMD EPYC virtual machine, with one change switched. That disk's latency drifts by half from one minute to the next, so trust only large differences.

## A rollout's p99
Ten hosts of 40 MB share one disk. We counted, for each step, the touched writes that took over 1.25 times the p99 at rest.

| p99, ms | rest | after the switch | forward | back |
|---|---|---|---|---|
| up to sixteen replicas hashed at once | 2.44 | 3.14 | 4.38 | 4.62 |
| **one at a time** | 2.56 | 3.37 | 3.78 | 4.13 |
| the same on tmpfs | 1.35 | 1.77 | 2.31 | 2.23 |
| one thread a host, background slices of 2 ms | 2.75 | 4.72 | 8.59 | 10.0 |
| **slices of 0.2 ms** | 5.74 | 5.13 | 6.30 | 7.94 |
| **and [timer slack](timer-slack.md)** | 2.99 | 3.67 | 5.64 | 6.44 |

Comparing had 43% of the slow writes forward. Hashing in turn makes a rollout 7 to 19% longer, and the short slices cost hashing 4% of its time.
What limits the ratio first is the state that the rollout leads to: at rest after the switch, with nothing being worked on, p99 is already 1.2 to 1.5 times flat's, since each write is stored and synced twice. Both syncs are promised.
Going back, 71% of the slow writes that are left fall in the catching up, when a host reads cold files from the disk that all share.
With one thread, execution traces showed no goroutine of ours that held the processor for over 2.1 ms. Hashing and snapshots kept it busy for 2% of the time, which is enough to set a p99.

## Going back with a long log
`mainjob -run long-log` has 600,000 entries a host and next to no state. Forward drops that log for snapshots, in 3.2 to 3.5 s. Back [must not](a-quicker-way-back.md).
With a replay for each core it took 8.8 s, against 12.4. A profile on a busy machine has 2 s of processor time a host for reading the log again, and 2 s for replaying it, of which 0.7 is applying and 0.5 reading.
So five hosts in turn cannot match the way forward. To switch the next wave early would hide up to 0.9 s a wave, but the release that is being fled would then switch one replica while another is down. It was not built.
What the parallel replay costs on a capped disk was not measured. A host with one core replays as before.

## p99 at 20,000 writes a second
With its segment filled with zeros beforehand, flat's p99 was 1,871 µs against 2,559, and the floor's 1,375. So the growth of a young log is the gap to the aim. A host that has filled its log overwrites old segments.
We guessed that rarer, larger steps would close it. Steps of 128 KiB, about 256 KiB and 1 MiB all left p99 at 1.9 to 2.0 times p50, as before, where reused segments had 1.7 to 1.9 and the floor 1.7.
The steps stay for what they save on 500 operations a second, since frames of up to 32 KiB now get zeros: 2 KiB at 1,250 a second had a p99 of 14 ms, against 28 with the old bound of 4 KiB.

**Pauses in Pebble's flushes** (ae37e58d) gained nothing that we could show. At 100 MiB/s on a busy machine, p99 was 5.6 to 15.6 ms in six windows with them, and 6.2 to 19.7 without. A quorum probably hides one host's flush. They were removed.

## Light load after the switch
It takes 4% more processor time than f88932a2 at the library's defaults, and a fifth less with slack. The benchmark measures within a minute of the switch, when [no follower is late](late-followers.md), so a write takes ten syncs where it should later take six or seven. That later state was not timed.

## The peaks
**Packing** can at best make sixteen commands of 256 bytes cost what one of 4 KiB does.

| thousands of 256 bytes a second, at µs for each | one an entry | 4 KiB an entry |
|---|---|---|
| flat | 1,289 at 11.3 | 1,552 at 5.9 |
| Pebble | 738 at 19.4 | 862 at 11.1 |

That bound leaves out all that each command would still cost, gains a fifth, and misses the aims of 4 and 7 µs even so. Both backends then write about 2 GB/s, which is the most that this disk has been seen to take, and Pebble writes each byte twice.
So packing was not built. Flushes that sync only at their end took Pebble from 691,000 to 738,000.

**Refusals at 64 KiB.** Large writes aim at a queue of 250 ms, and the leaders of all hosts share the disk's. Any division of it is stable: one host kept a window of 19 writes, where others had 90 in a like run, and refused what queued before it.
In a3c1657c a shard whose disk was working off a burst aimed at as long as its writes waited, up to 750 ms, and waited three times as long before its first refusal. No write was refused in three runs.
**It was reverted.** In the check of promises, payments beside a flood then had a p99 of 655 to 1,006 ms in eight runs, against 655 to 786 in seven without, and a second is promised. Payments come first, so the refusals stay.
Four simpler rules, each only more patience, made a processor-bound leader hand over in `TestSmallPaymentsTakeUnderATimeoutBesideAFloodThatIsRefusedAtOnce`, which shows how near that verdict is to its threshold.

## kv's Go client
The goroutine that feeds it takes 0.65 µs a request, so it could feed four times today's rate. With 4,096 in flight the hosts' 13 ms set the rate, and four times as many give a fifth more.
The hosts' largest cost is applying on five replicas, at 27% of their time, of which two thirds are kv's table. The client was not changed.
