# The independent check

An independent test recorded what clients sent and got while five or ten machines failed under load, and held the record against [the promises](../../docs/concepts/promises.md).
Its recorder and checker, [internal/lab/witness](../../internal/lab/witness), were written from the documents alone. They speak the Redis protocol themselves, and import nothing of Afloat's.
These runs are of earlier commits. [The rig's](promises/README.md) are of today's code.

**Its runs are of code that is older than ea7e7c7.** [The rig](promises/README.md) checks today's, on one machine.

## The latest results

| run | commit | stages | answers | wrong, lost or doubled | longest pause, one replica hit | verdict |
|---|---|---|---:|---:|---:|---|
| 27 (`journal/testing/independent-check/run-27.txt` in commit ba9a1e0c) | 30ade28 | a rollout under faults, missing volumes and offline rollbacks | 1,102,140 | 0 | 1.04 s | passed |
| 28 (`journal/testing/independent-check/run-28.txt` in commit ba9a1e0c) | 30ade28 | new disks | 136,251 | 0 | 0.14 s | passed |
| 29 (`journal/testing/independent-check/run-29.txt` in commit ba9a1e0c) | d850a9a | the first six of run 27 | 924,262 | 0 | 0.86 s | passed |
| 24 (`journal/testing/independent-check/run-24.txt` in commit ba9a1e0c) | 81b92f4 | impaired leaders and overload | 387,786 | 0 | 0.67 s | **failed**: an overloaded network caused elections, timeouts and a pause of 7.4 s |

Each was run once, with seed 6. A control with `--trust-disk` at 81b92f4 had 96 objects whose answers no order explains, so the checker can fail.
[The journal](../testing/independent-check/README.md) has all 29 runs, of which five failed, and the timetable of every stage.

## The load

There are 16 groups of five replicas, one a zone, and 100 MiB of values go in first. Each replica has two clients, for some 3,700 answers a second in all. One follows `MOVED` to the
leader. The other stays with its replica, reads there, and is never cut off from it, so a deposed leader or a restored disk is always asked.

They send `GET`, `SET`, `NX`, `IFEQ`, `DEL`, `INCRBY` and `MSET`. About half the writes have a request id, and are retried until answered. Answered ones are sent
again on purpose, and each client repeats its very first write all through the run.

About four times a second, a client also reads a value of 200 to 400 KiB and overwrites it. Three times a second in each group, one sends a pipeline of three `INCRBY`s without ids.
Neither counts as progress when pauses are measured.

## What fails a run

- Porcupine finds no order for some key, or gives up after 30 s. Refused writes are left out, and all attempts with one id are one operation, so an extra effect has no explanation.
- One id gets two answers, or an error is not a documented one.
- `DISKFULL` is said while only one replica is hit, or such a write takes effect; replicas' checksums differ at the end; `afloat status` exits with 0 in an outage, or with 1 once the fleet has healed.
- A pipeline's commands take effect out of order, or with a gap.
- An `MSET` succeeds before the end of the partition that begins `committing`.
- With faults on one replica at a time, a group completes no write for 2 s: twice the election timeout.
- A written key cannot be read back from all five replicas.
- The fleet does not heal, or the stage's command does not succeed, within two minutes of trying again.

## Repeating it

It takes about eighteen minutes. Put `afloat`, `afloat-v1`, `witness` (`go build -o bin/witness ./internal/lab/witness/cmd`) and `ambush` (likewise) in one folder on each machine, with a cluster file.
The recording machine needs `jq`. The scripts say what their parameters are. Power, pauses and partitions are up to your own machines' controls.

```sh
host.sh    BIN cluster.json ID DISK SPARE LOGS start       # on each host; later: copy, kill wipe start, reboot restore start, together kill, old-take-back start, aim await, and so on
operate.sh BIN cluster.json RESULTS init
operate.sh BIN cluster.json RESULTS record HOST:PORT SEED
operate.sh BIN cluster.json RESULTS begin v1               # then the faults; `mark many v1` before the split
operate.sh BIN cluster.json RESULTS end v1                 # and so on; in `committing`, `mark features` just before the first heal
operate.sh BIN cluster.json RESULTS unwell TEXT            # at any moment when status must fail
operate.sh BIN cluster.json RESULTS leads ID               # before a fault that is meant for a leader
operate.sh BIN cluster.json RESULTS settle                 # then cap the links between hosts, but not the recorder's
operate.sh BIN cluster.json RESULTS overload 20
operate.sh BIN cluster.json RESULTS check
```

## What it does not cover

- One shape, with 50 MiB of values a host, and no TLS, bolt, change of members, repair, rebalancing, hung disk, or flipped bit. The only overload is that of the network.
- A missing volume is a folder that was moved away, and a copied store runs on the same machine.
- Only the switch has faults aimed at it. Few met a copy.
- The machines' power loss keeps whatever was written past the page cache, so a missing sync of those pages would not show. Nor is it known that a power loss fell inside such a write.
- The capped disks were meant to make writes gather, and absences to make catch-up wait for the budget. Nothing shows how often either happened, and the caps slowed the clients little.
- It sees answers, not causes. It cannot tell that checksums were compared, that a stale replica cast a vote which changed nothing, or that a host which went back kept its own data and did not refill from its peers.
- The histories are too large to keep here (108 MB, compressed, for run 1).
