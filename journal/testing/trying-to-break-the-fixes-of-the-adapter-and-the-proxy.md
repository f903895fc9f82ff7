# The proxy, the wrappers and the adapter, at 51d8c679

This is a tester's report, as it was written. Its scripts are in [test/scripts/bugs/clients2](../../test/scripts/bugs/clients2), but for the random load. The developer added script 4, for the rollback below.
[Finds 2 and 3](../bugs/clients/adapter-19-a-slow-restore-never-commits.md) and [the rollback](../bugs/clients/adapter-21-a-rollback-after-a-trial.md) have been mended since. [Find 1](../bugs/clients/adapter-20-no-state-to-go-back-to.md) is open.

Three finds, all outages of the adapter's new trial of a `Restore` (15fdf33a). No lost write or wrong answer was seen in this build.
Each script runs three processes of server.go: the earlier tester's ledger, with `/restore`, `/lines`, `-retain` and `-restore-takes` added.
`-restore-takes` is a sleep in the program's own `FSM.Restore`, which stands for a large state. The adapter is unchanged.

## 2. A good backup cannot be restored if `FSM.Restore` takes over an election timeout (the worst)

`2-slow-restore-never-commits.sh`. Plain use, default settings, a healthy cluster.

- **Shows:** with 2 s or 5 s, four attempts of four end in `leadership lost while committing log`, in five runs of five. 1.5 s fails too, and 0.7 s passes. Each attempt costs an election, and the old leader restores its FSM twice. An attempt can succeed while the other servers are still rebuilding from earlier ones.
- **Breaks:** 912, and issue 92's "a program that is right on hashicorp/raft is right on the adapter".
- **0.1.0:** passes, also with 12 s. So this is a **regression**. hashicorp/raft passes with 2 s and 3 s.
- **Cause:** `tryUpload` runs `FSM.Restore` inside the leader's `Apply`, before `opRestore` is proposed. The term changes meanwhile, so the log says "the FSM has tried a Restore that was not committed". I take that to be the core's hand-over from a slow or hung state machine (promises 18 and 77), but did not trace it.

## 1. A rejected `Restore` stops the leader of a new cluster for good

`1-rejected-restore-stops-a-new-cluster.sh`. It needs a cluster that has had no command, and an FSM that declines a snapshot when nothing has changed.

- **Shows:** each attempt stops its leader with "the FSM must begin again from the empty state". After three attempts no server serves, and `NewRaft` fails on all. The remedy is to delete files by hand. With one command before the `Restore` (the control), all is well.
- **Breaks:** 76, item 5 of issue 92, and DIFFERENCES.md ("that FSM is rebuilt"). That file names this error only for `NoSnapshotRestoreOnStart`, which is not set here.
- **0.1.0:** has it, and worse: one attempt stops the cluster. So the fix is incomplete. hashicorp/raft panics at a rejection.
- **Cause:** `Restore` goes on to the trial when `snapshotGroup` fails and `changedAt` is 0, though there is then no state to go back to.

## 3. A good, large backup stops two of three servers of a new cluster

`3-good-backup-stops-a-new-cluster.sh`. This is 1 and 2 together, with no bad input and no fault: the usual recovery from a disaster, with such an FSM.

- **Shows:** the first two attempts fail, and each stops its leader for good. The third succeeds on the only server left. Five runs of five.
- **Breaks:** 76 and 912. **0.1.0** and hashicorp/raft pass, so it is a **regression**.
- By the code, mending 2 alone leaves this open for any other change of leader during the trial.

## Seen once, and not scripted

- **5e27f25c widens a short outage.** `redis-cli --pipe` with 300,000 `SET`s, while two of three hosts are frozen for 4.5 s: 253,712 errors, against 19,228 on 0.1.0. One timeout refuses all that was read ahead for the group. The errors say "not run", and docs/internals/redis.md describes it, but it stretches promise 902.
- **Going back to 0.1.0** with `NoSnapshotRestoreOnStart`, on a server that was killed just after a rejected `Restore`, left its FSM with a wrong state (5 lines for 10). The store's newest snapshot was the rejected one, and 0.1.0 ignores HASHICORP-FSM.

## What held

- About 2,900 random steps on the adapter (random_steps.py), comparing every server's whole state after each: snapshots with and without a quorum, kills, rejoins, good and rejected restores with kills inside, and recoveries. Some runs upgraded 0.1.0's folders, and some went back and forth. The only failures were find 1 and the rollback above.
- An upgrade of a folder that 0.1.0 had recovered, whose snapshot store held the given-up history. Restarts with `Import` set during a rejoin or a refill.
- Pipelines that are written whole before any read: up to 400,000 commands, 1 MiB values, 300 connections, and `redis-cli --pipe`. They behave as on 0.1.0. Both refuse the tail of 400,000 reads for memory.
- 5.7 million `INCR`s through wrapped go-redis 9.24, redis-py 4.3.4, ioredis 6.2 (each plain and in cluster mode) and node-redis 6.4, while each host was frozen and killed, and the proxies were reloaded: no error, duplicate or wrong order.

## Leads that were not run

- 4fb54c9c (`ONCE`) and 2d0ea380 (roles) were only read, and showed nothing.
- TLS, redis-py's asyncio and newer versions, go-redis's AutoPipeline, and overload by thousands of connections.
- Snapshot stores that merge or that live in the FSM's files, under a failed trial.
- Two runs found no leader (one was on hashicorp/raft). Another test suite was using ports of this range, and 48 further bootstraps passed.
