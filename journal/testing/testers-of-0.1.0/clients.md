# Clients and connectors, at 23a0a9ec

There are eleven finds: eight in the adapter for hashicorp/raft, and three in the wrappers. None is on the list of known bugs. The Redis service itself held.

The adapter's scripts run `server.go`, a small ledger for either library, as separate processes. `LIB=hashicorp` runs the same steps on hashicorp/raft v1.7.3. Every control passed. Causes come from reading, and no fix was tried.

| find | effect | takes | promises | showed | hashicorp/raft |
|---|---|---|---|---|---|
| 1 | lasting outage | one bad backup | 177, 912 | 3 of 3 | serves on |
| 2 | wrong keys; a write counts twice | plain use | 185, 896, 898 | 4 of 4 | |
| 3 | acknowledged writes lost | leftover folders | 168, 913 | 4 of 4 | |
| 4 | commands count twice | a merging snapshot store, and a rejoin or kill | 167, 912 | 3 of 3 | right |
| 5 | commands count twice | a snapshot store on the FSM's own files | 167, 912 | 4 of 4 | right |
| 6 | stale reads | plain use, with one option | 28, 114, 896 | 3 of 3 | |
| 7 | the import hangs | one restart | 913, 923 | 5 of 5 | |
| 8 | no snapshot restores | an FSM that unwraps its reader | 912 | 3 of 3 | right |
| 9 | an empty state is served | one lost old folder | 913, 914 | 3 of 3 | |
| 10 | most commands fail | plain use, with one option | 114, 896 | 3 of 3 | |
| 11 | one server's snapshots all fail | a forced recovery | 912, 918 | 4 of 4 | |

## 1. One failed `Restore` stops every server for good

`Restore` gets a backup that the FSM rejects, as one from a later version. All three replicas stop, and do so again after each restart. `Recover` is refused. With the manual's `retain` of 1, the bad snapshot also replaces the good one. On hashicorp/raft only the leader dies, and the others serve all 200 payments. A sound backup with a missing `TMPDIR` also stopped the cluster (one run).

- **Control:** a sound backup.
- **Cause:** the entry is committed before any FSM has seen the snapshot, and its error fails `Apply` everywhere (hashicorp/restore.go:112, machine.go `run`).
- **Fix:** have the leader restore it first, and commit only then. Fall back to the last snapshot if that fails.

## 2. The Python wrapper changes keys and values, and resends writes

redis-py splits its first argument at spaces, so `execute_command("SET name alice")` is valid. Wrapped, it is acknowledged, but sets `NAME` to `ALICE`. `"GET balance"` reads nil. The manual's `ONCE` example, as one string, credits `BALANCE`. When its connection broke, one `"INCRBY 4711 5"` added 10. It showed on redis-py 4.3.4 and 7.4.0.

- **Control:** separate arguments.
- **Cause:** clients/python/afloat_redis/\_\_init\_\_.py:67 puts the whole string in upper case. Line 74 looks the whole string up among the writes.
- **Fix:** mark and classify only the first word.

## 3. A second move silently serves the first move's state

Move, write nothing, go back as the manual describes, take 100 more payments, and move again. The cluster serves 100 of 200 payments, and takes new ones. The manual does say "new folders", but nothing checks that, and the example's folder is fixed. A known issue is the opposite case.

- **Control:** the first move's folders are deleted.
- **Cause:** `Import` is ignored once a replica exists (hashicorp/raft.go `load`, import.go:53).
- **Fix:** record where the old log ended. While `Import` is set, refuse to start if it has grown.

## 4. A merging snapshot store counts commands twice

snapshot.go says that a store may merge increments. With one, a read behind a `Barrier` had 310 payments for 210. It takes `RemoveServer` and `AddVoter`, or one kill during a snapshot. The script shows both.

- **Control:** no rejoin, and the kill comes after the snapshot.
- **Cause:** if the application's store has a newer snapshot than Afloat's, the FSM is put back to Afloat's, and the store is left alone (hashicorp/snapshot.go:218). The next increment repeats what the store has.
- **Fix:** restore from the store's newest and skip the log up to it, unless there was a recovery.

## 5. A store on the FSM's own files counts commands twice

Such a store's `Open` returns the present state, with its own index. As I recall, Vault works so. Under load, one to three of five new servers applied commands twice, and answered so as leaders.

- **Control:** no writes during the snapshot.
- **Cause:** hashicorp/snapshot.go:120 takes `Size` from the opened snapshot, but ignores its `Index`.
- **Fix:** record the opened index in the header, and give the FSM no entry up to it.

## 6. Python's asyncio cluster client runs a pipeline out of order

With `read_from_replicas=True`, on a healthy fleet, the `GET` in `SET k 598, GET k, SET k 599` reads 597. That hit 200 of 300 pipelines. Reads also saw later writes. The blocking client kept order. The script needs redis-py 5 or later (`PYTHON`); I ran 7.4.0.

- **Control:** without that option.
- **Cause:** only the blocking client's pipelines are pinned to one proxy (\_\_init\_\_.py:127).
- **Fix:** pin these too, or refuse the option.

## 7. The import hangs if one server restarts during it

The voter with the lowest hashed id is restarted while another copies its old log. All run, but nothing serves 40 s later. A restart of all ends that. It also came up once in 60 random imports.

- **Control:** no restart. With only one newest log, the restart did no harm.
- **Cause:** the grant is kept only in memory, and never expires (hashicorp/bootstrap.go:234). A second candidate gets it, and each blocks the other. `CreateGroup` has no timeout.
- **Fix:** make the grant durable, or pass it to the server that has begun.

## 8. `FSM.Restore` cannot reach the store's reader

hashicorp/raft passes a `raft.ReadCloserWrapper`. An FSM that unwraps it, as I recall Vault's does, fails on the adapter, so a new server never catches up. This is no listed difference.

- **Control:** the FSM only reads.
- **Cause:** `io.NopCloser` at hashicorp/snapshot.go:228.
- **Fix:** always pass the store's own reader, in such a wrapper.

## 9. In an import, a first server founds an empty cluster

The program's first server bootstraps alone at each start, and has lost its old folder, which step 4 allows. If the last voter starts 5 s later, the first serves 0 of 100 payments, and takes writes. The others wait. hashicorp/raft would split such a cluster too, but here the importers poll that server.

- **Control:** the other voters start first.
- **Cause:** hashicorp/bootstrap.go:122 ignores `polled`.
- **Fix:** never bootstrap alone after a poll from a server that has an old log.

## 10. ioredis with `scaleReads` fails most commands

With `scaleReads: "slave"`, on a healthy fleet, 1,153 to 1,286 of 2,000 commands failed. With `"all"`, nearly half got `NotRun`. No answer was wrong.

- **Control:** `"master"`.
- **Cause:** clients/node/ioredis.js:31 refuses a command whose predecessor uses another connection.
- **Fix:** have `wrap` set `"master"`.

## 11. After `Recover`, a returning server can take no snapshot

Its snapshot of the abandoned history has a higher term. So `FileSnapshotStore`, with `retain` 1, deletes each new one at once. `Snapshot` fails, also after restarts. By the code, the log is then never cut until the term catches up.

- **Control:** no elections while the survivor was down.
- **Cause:** hashicorp/snapshot.go:218 leaves that snapshot in place, and `store` then opens the deleted one.
- **Fix:** have a recovery raise `TermBase` far above the old terms.

## Smaller things, without scripts

- Through go-redis 9.24's experimental `AutoPipeline` with `FullDuplex`, every wrapped write ends as unknown. None was applied. The default mode works.
- A viewer is denied `grow --dry-run`, against promise 933.
- After an interrupted import, a return to hashicorp/raft and a new import, the servers kept waiting for the first founder (1 run of 3).
- `PING a b` answers `a`, where Redis gives an error.

## What held

| trial | size | result |
|---|---|---|
| Adapter with `FileSnapshotStore`: kills, pauses, partitions, changes of members | 6 runs of 150 s; 223,000 writes | nothing lost, repeated or stale |
| Imports from raft-boltdb and raft-wal, with kills before and during | 60 | nothing lost; one hang (find 7) |
| `Restore` under faults, and backups under load | 78 and 234 | all or nothing; none stale |
| A wiped first server; `Recover` on a follower | 7 and 1 | it rejoins; all writes kept |
| Replies against Redis 7.0.15, in RESP2 and RESP3 | 259,000 commands | only `PING a b` differs |
| go-redis, ioredis, node-redis, the Go client, `ONCE`, and a proxy of 0.0.6, as 2 groups grow to 30 amid kills, pauses and resets | 3 runs of 120 s; over 2 million commands | no wrong answer |
| `ONCE` from about 125,000 clients, resent and reused across moves | 180,000 writes | none ran twice |
| redis-py 7.4.0 under resets and cancellations | 2 runs of about 30 s | only find 6 |
| Promise 169: rotation, bad files and SIGHUP, on three kinds of connection | 1 run | old password refused at 2.1 s, and its connections closed by 2.6 s; no error with the new one |
| Promises 170 and 171: 87 requests each as viewer, as client and with no certificate; 9 operator's commands | 1 run | no data shown; every order denied and logged; every command that changes something logged with its caller |

## Leads, only read

- Package `route` ran only inside `grow`.
- `Recover` needs a snapshot, which an unfinished `Restore` forbids.
- With `NoSnapshotRestoreOnStart`, a kill just after find 4's step back may skip commands.
- A leader that dies inside `AddVoter` can leave a non-voter that a "join" takes for a member.
