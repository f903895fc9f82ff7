# A migration that copies almost nothing

Figures are from a 32-core Xeon VM that others were loading heavily (load average 40 to 200), one run each. Trust bytes more than seconds, and seconds more than latencies.

## The problem
An aged host with 2.4 GB of values took 365 s to migrate, and a disk of four to seven times its data. It copied snapshots that all our backends
keep as the same files, and log that nobody needed, and Pebble wrote that log twice.

## Snapshots: one file, two names
`Driver.SharesBlobs` says that a backend keeps its blobs with `blobdir`. The reconciler then links a snapshot in place of copying it, and copies if the link fails.
Nothing else changed, so the general copy is the same code, and the tests of crashes and load run both ways.

- *A folder of snapshots that belongs to neither backend* would need no links. But neither would then be complete alone, and it would be a third thing to recover. Not built.
- The trap was deletion. We free a large file by truncating it in steps, which would have emptied the other backend's snapshot too. Now the name goes first, and only a
  file with no name left is truncated.
- A shared file is still read back once, against the SHA-256 in its header. That is most of what remains of a migration, and we kept it so that P4 needs no exception.
- The price: one bad sector harms both backends. A mirror was never a guard against that; the peers are.

## Log: start at a snapshot
We could have let the mirror begin later than the authority. Then the two would differ in canonical form, and the replica would believe in entries that the new authority
lacks. It is simpler to have the *replica* drop them first. The store asks, the replica answers, and the reconciler copies whatever is left.

All of these are in 7e95510. One host, 33 groups, 1 GB of values, 1,000 requests a second, 100 MiB/s each way, cold cache. Bytes include the load's. Pebble still wrote twice.

| way | log after the snapshots: 0.17 GB | 0.67 GB |
|---|---|---|
| drop the log before the snapshot, copy the rest | 18 s, 0.37 GB written | 37 s, 1.55 GB; the store is then 2.6 GiB |
| a fresh snapshot for each group | 25 s, 1.27 GB | 24 s, 1.22 GB; 1.2 GiB |
| wait for each group's next snapshot | not run | no group had begun when I stopped it after 100 s |

Waiting is free and takes as long as the interval between snapshots, which at this load is hours. The other two cross at about a third of the snapshot's size.
So each replica chooses: a fresh snapshot if its log is more than a quarter of that. It errs towards snapshots since they also free room, which a tight disk needs.
With Pebble writing once the crossing is probably later; I did not measure it again. It is [now a sixteenth](short-logs.md).

## Result
`bench/out/mainjob -run migrate -for 20s -volumes-in-memory`: the aged host of 2.4 GB.

| | snapshots shared | and Pebble writing once | and linking at once | target |
|---|---|---|---|---|
| stored alone, GB | 4.67 | 4.76 | 4.67 | 5 |
| stored while dual-writing, GB | 8.72 | 8.39 | 6.58 | 1.5 times that |
| migration, s | 52 | 52 | 138 | 75 |
| written meanwhile, GB | 2.74 | 2.64 | 3.01 | 3.12 |
| worst 10 s of touched p99, against rest, ms | 5.7, 6.1 | 5.8, 2.0 | 10.9, 3.7 | 1.25 times, or 1 ms more |
| going back, s | 0.4 | 0.07 | 0.04 | 10 |
| the same after a power loss, s | 37 | 2.1 | 3.3 | 10 |
| bytes for each payload byte while dual-writing | 4.23 | 3.26 | 3.24 | 3.5 |

During the migration of 138 s I was running simulations and other tests beside it. The budget follows the latency of syncs, and cannot tell a busy processor from a busy
disk; I take that for the cause, since the same programs moved 0.96 GB in 19 s. At rest, p99 wandered between 2 and 6 ms, so these runs do not settle the latency either way.

## Missed: ten hosts of 400 MB in 60 s
`mainjob -run rollout -idle 1s -aged=false -volumes-in-memory` took 224 s, and a second run was stopped at 223 s in its last wave. The load average was 100 to 230, and the budget stayed
at 25 to 60 MB/s. With `--pacing-floor 70MiB` it took 100 s, at a far worse p99. I have no run of a6566c3 under the same load; on a quiet machine that took 146 s.

So even unpaced, six waves one after another take 16 s each. A freshly loaded host writes 400 MB of new snapshots, and only then reads them back. Not tried:
reading each snapshot back while the next is written, and starting a wave's restarts while the last wave still migrates, which needs no spare replica.
[Taking the snapshots a wave ahead](snapshots-ahead.md) came later, and closed most of the gap.

## Wrong guesses
- I first linked a snapshot only in the next pass of copying. Under heavy load a pass of verifying takes seconds, and meanwhile the mirror held on to
  1.4 GB of old snapshots. It now links as soon as it hears of one.
- The checksum first covered the log behind the snapshot too. That log is trimmed a little at a time, each trim fell inside a verified range, and the range was
  read again. Going back after a power loss took 37 s. See [the way back](way-back.md).
