# Late followers

**Decision:** a leader turns at once only to its quickest quorum. The other followers get entries in batches, and confirm no reads.
**Holds:** yes, at every level. No message is new, so followers of f88932a2 can be late too.
**Code:** `internal/raft/prompt.go` and `route.go`.

## The problem
At Tallowfield's 1,250 writes a second nothing shares a sync, so a write costs five syncs and eight packets, each with its woken threads ([hand-offs.md](hand-offs.md)). Three syncs commit it.

## The design, and what was rejected
- **Who is prompt.** A shard times each host's answers, one at a time, for entries and for read rounds apart. A leader takes the quickest quorum by those times, its own disk included.
  The review's sketch took the next two hosts by id, which across regions or beside a slow disk picks the wrong ones. A race within each group would have to be repeated often, and a group writes only 37 times a second.
- **Failover.** A late follower's log cannot be elected, and each rank costs 20 ms. We could have let a voter with a better log jump the ranks. Instead the first in rank is always prompt, and elections are unchanged.
  Its time counts a third less, so that it is as a rule one of the quorum, and not a fourth.
- **When the late ones are paid.** With any append to their host, since that sync happens anyway; at 32 KiB, so that nobody is late at the peak; or after 40 ms.
- **The tail.** The slowest of three is slow far more often than the third of five. So the leader wakes the others after twice the usual time, or up to a millisecond later if the process is idle, since that is how exact Go's timers are.
  And if an answer took four times the usual, and the others had by then made a quorum, the shard sends its next 256 batches to everybody. So such delays touch at most one batch in 256.
  In `TestFrequentStallsKeepEveryFollowerPrompt`, with independent stalls in one answer of 30, 100 or 300, p99 is the usual time. Delays of less than four times the usual are not limited in that way, and are the price.
- **A rollout.** A group has no late followers while any voter is unfit, suspected or behind. Nor has a shard, for a minute after it has seen a host drain or copy.
  So the groups that are being worked on send as they did before, and save no CPU.

## What it gains by itself
One build, with `CalmBatches` at 256 and out of reach, in turn. [hand-offs.md](hand-offs.md) has the method. Cells are three runs, in µs. The last six rows have the benchmark's old generator, and the first rule of the wrong guesses on outrun answers. The light runs are so short that their first writes still go to everybody.

| | everybody prompt | late followers |
|---|---|---|
| CPU a write at 1,250/s | 1,991, 2,001, 1,965 | 1,441, 1,410, 1,424 |
| its p99 | 1,759, 1,727, 1,615 | 1,687, 1,751, 1,807 |
| the same on one core a host: CPU | 1,234, 1,203, 1,138 | 979, 1,026, 845 |
| its p99 | 1,303, 1,327, 1,295 | **1,647, 1,567, 1,415** |
| CPU a write at 20,000/s | 236, 240, 235 | 181, 192, 192 |
| its p99 | 2,271, 2,255, 2,319 | 2,255, 2,287, 2,303 |
| one writer: p50 | 647, 687, 643 | 567, 567, 595 |
| and CPU | 1,870, 2,017, 1,895 | 1,087, 1,147, 1,142 |
| one reader: p50 | 183, 189, 172 | 165, 168, 163 |
| and CPU | 440, 460, 420 | 295, 285, 292 |

## Wrong guesses
- *A group that is being worked on always has an unfit voter.* For much of a rollout all are fit. With five hosts, 32 groups and `afloat bench --rate 2500 --mix set=1`, touched p99 in `rollout forward` was 3.09, 3.38 and 3.15 ms,
  against 3.13, 2.83 and 2.84 with everybody prompt. With the minute's memory it is 2.69, 2.90 and 2.92, against 3.08, 2.97 and 3.06.
  At rest it stays a little higher: 2.38, 2.40 and 2.90, against 2.25, 2.31 and 2.54. That flatters any ratio of the two.
- *Any answer of twice the usual time that was outrun should count against lateness.* One batch in 100 was, by next to nothing. Four batches of five then went to everybody, and the gain was 5 to 18%.
- *A late follower is only 40 ms behind, so compaction need not care.* With `KeepLogBytes` of 1 the leader dropped entries that it had kept back, and the follower needed a snapshot.
  `TestOneFullSnapshotRefillsAReplicaWhileWritesGoOn` found it. A compaction now wakes the late followers first.

## What they cost the tail
On flat files at 1,250 writes a second, p99 was 3.4 ms where 4e5f285d had 2.6. One build, with lateness and without, in turn on a quiet machine; [one-reader.md](one-reader.md) has the method. Cells are three runs, in µs.

| | late followers | everybody prompt |
|---|---|---|
| two syncs in a row, 1,250/s: p99 | 2,783, 3,295, 2,959 | 2,495, 2,927, 2,767 |
| its CPU a write | 1,796, 1,929, 1,833 | 2,334, 2,400, 2,421 |
| one sync, 1,250/s: p99 | 2,687, 2,735, 2,959 | 2,639, 2,039, 2,143 |
| its CPU, and device writes a write | 2,106, 1,984, 2,193; 13 | 2,751, 2,392, 2,455; 17 |
| one sync, 20,000/s: p50 | 2,207, 2,159, 2,207 | 2,079, 1,895, 1,911 |
| its p99 | 4,511, 4,639, 4,735 | 4,415, 4,063, 4,095 |
| its CPU, and device writes a write | 443, 445, 453; 1.6 | 482, 482, 484; 1.6 |

So lateness is a cause, of 7 to 13% with two syncs, and of up to 38% with one. The rest of that gap is within the range of the runs. Each disk is busy for over half of the time at that rate, and a write that waits for three given disks is slower than one that takes the first three of five.
To wake the others after 1.5 times the usual time, by an exact timer, changed nothing: 2,703, 2,607 and 2,495, against 2,591, 2,751 and 2,511.

At 1,250/s that price buys a quarter of the processor time and of the disk's operations, and is kept. At 20,000/s it buys no disk operation at all, since every host syncs without a pause anyway.
**So nobody is late while a shard appends in more than two rounds for each sync of its own disk** (`appendsOverlap`). By the table that takes 8% more processor time at such rates; the rule itself was not timed on a quiet machine. The rule goes by the leader's own disk, so a distant quorum does not set it off.
