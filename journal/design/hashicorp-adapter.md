# The adapter for hashicorp/raft

**Decision:** hashicorp/raft's promises are rebuilt above the public API: commands carry a term and a number, candidates for a bootstrap poll the voters, and an import is an election among the old logs. Nothing is batched in the adapter.
**Holds:** yes. The aim of twice the writes at 64 clients is missed against raft-wal (1.35 to 1.56 times), and met against raft-boltdb (2.9 to 3.2).
**Code:** `hashicorp/`, above all `pipeline.go`, `bootstrap.go` and `import.go`.

## Order, and the leader alone

A sketch passed each `Apply` to `Submit`. But `Submit` lets a small write overtake a large one, refuses some under overload, and forwards a deposed leader's. A program that checks its
own FSM and then applies would have had that command run under the next leader.

- One entry in flight, holding a batch, keeps order for free. It loses the mapping of indexes, and costs a round trip on a long path. Not built.
- A switch in the core against overtaking was tried by hand, in two forms, with mixed sizes on a busy machine: 6,800 to 8,600 writes/s with it, and 6,700 to 8,800 without. It would not mend refusals either.
- Chosen: replicas skip a command that is out of place, and the leader sends again from its oldest. It costs 17 bytes a command. It also makes `ErrNotLeader` certain after a leadership transfer, which matters since Afloat makes those by itself.

## Ids, bootstrap and acceptance

A table from ids to numbers would need a cluster before the first host could start, so the number is a hash. Twins are refused as members, and each connection names the id that it wants.

`Init` belongs to the lowest host, and programs bootstrap on any, or on all at every start. The sketch derived the cluster's id from the configuration, so two histories would have had one id.
Candidates now ask the lowest host. The first version hung if all servers were stopped half way: `Init` accepts stores only once, and only the first proposer can replace its own attempt. A test that stops them at three steps found both.

Accepting the store at every start would give up the defence against a missing volume. `AddVoter` cannot count as acceptance either, since programs call it at every start. It counts only for a server that has no vote.

## Import

No folder records the commit index. Importing each folder by itself would give replicas different first states, and having an operator pick one loses writes if the pick is wrong.
So the old logs hold an election, and the winner's snapshot and whole log are the first snapshot. With 300,000 entries of 256 bytes and no snapshot, three servers that were started
in turn in one process, on a busy machine, served after 6.5 s from raft-boltdb and 9.6 s from raft-wal.

None of the stock readers would do. `FileSnapshotStore` writes when it is opened, and skips damaged metadata. raft-wal v0.4.0 checks only its last batch, makes a missing last segment anew, keeps its lock after `Close`,
and after a restart cannot read a segment whose end it has cut off. raft-boltdb v2.3.1 does not build beside hashicorp/raft v1.8.0.

## Snapshots

The snapshot store could be the machine's own disk, which would save a copy. But it has no place for a stamp, and cannot set anything aside. So Afloat's store keeps the copy that peers get. [A later decision](hashicorp-what-the-fsm-holds.md) says which copy the FSM gets.

## Speed

All figures are from `hashicorp/bench` on an idle 32-core machine, three runs each, with three replicas on one disk. One write takes 0.52 ms. With 1,000 clients each further one costs 4.7 µs.
So 64 that left together would take 0.82 ms, which is 78,000 writes/s. They reach half of that, because each waits for the sync under way and then for its own. Two designs tried to keep them together.

| design | 64 clients, in thousands of writes/s | without it, in the same runs | p99 of 64 clients that pause 5 ms |
|---|---|---|---|
| Send nothing while callers are woken, and yield once (e611ac9e) | 40.0 to 42.4 | 36.6 to 39.8 | not measured |
| That, and spin up to 100 µs for them | 40.9 to 43.5 | the same | not measured |
| That, without `ApplyAtOnce` | 42.4 to 46.8 | the same | not measured |
| Also hold commands for up to 2 ms while others are under way (2b36d5fc) | 38.6 to 41.5 | 38.8 to 42.5 | 2.1 to 2.4 ms, against 1.9 to 2.0 |
| That, and spin | 40.7 to 45.0 | the same | 2.1 to 2.9 ms |
| Holding, without `ApplyAtOnce` | 36.9 to 42.6 | the same | 1.9 to 2.5 ms |

hashicorp/raft on raft-wal did 25.5 to 29.3 in those runs. With its default of two appends in flight it did 22.8 to 24.2, and with 128 only 3.4 to 3.7.

The guess was that one cohort would nearly double the rate. A trace on a busy machine showed that holding does make one, but that the disk then idles while callers wake and return.
Holding gave 8 clients up to a third more. Each design gains only for clients in the leader's process that never pause, and holding costs the others, so both were removed.
Not tried: a disk for each replica, where a late follower's bursts would not delay the quorum.
