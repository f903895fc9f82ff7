# Stock clients talk to a door, and never change connections

Decision: one piece of code holds stock clients' connections, serves every key through a `kv.Client`, and never redirects. The code that steered each library round redirects and stops is deleted.
Holds: yes. It replaces [stock-clients.md](stock-clients.md). [door-processes.md](door-processes.md) is about where it runs, and has the runs beside real Redis.
Code: `kv/door*.go`, and `kv/internal/front`, which holds connections for the door and for a host's own server alike. The manual is [docs/kv.md](../../docs/reference/redis.md).

## The problem

Hosts redirected stock clients and closed their connections, and those clients cannot change connections safely. Some forty fixes later they still counted twice and ran commands out of order, and thirteen tests were expected to fail.
The fixes also made pipelines slow: a write waited 50 or 500 ms for its pipeline's end, and one key's commands committed one by one.

A prototype of the door, on real processes, showed that the cause was one. In 1.4 million commands of four libraries through rollouts, kills and a freeze it had no error, duplicate or reordering. The hosts alone had 3,496 errors in the kills, and 16 duplicates in the freeze.

| option | verdict |
|---|---|
| Go on with workarounds | Each fixed one library at one moment. Several cases were beyond any server that redirects. |
| Serve every key from inside the host, and nothing more | In the prototype's ten restarts, ioredis reordered 6 commands, and node-redis and redis-py had 35 and 715 errors. It is what a bare host gets. |
| **A door that outlives the host** | Chosen. It costs a hop, and a lost door takes all of its clients' keys. |

## One implementation of connections

The first idea was a package `kv/door` beside the old server. But the door needs the client's insides (a caller's own request id, the last answer, a link without a socket), and the host's server needs the door's order and memory budget.
So the connections became an internal package with a backend of three methods, and `kv.Door` and `kv.Server` are its two users. An `Op` now holds the log's form of a command, so a door passes on what it parsed, and inside a host gives it to the replica as it is.

The package did not shrink: 5,974 lines without tests, where it had 5,661. The prototype's estimate was 4,700. The deleted 2,200 lines came back as the door, the handover, a smaller guard, batches and the check of quorums.

The main job goes through the new code too. Without a pool its tagged commands allocated 1,073 bytes in `BenchmarkClientAndServer`, against 490 at f88932a2. With one it is 639. That benchmark has no Raft,
and takes 2.7 to 3.0 µs a write where it took 2.4 to 2.6 (three alternating runs). The profile is flat.

## Deadlines

One rule for all, four seconds from a command's arrival, would have refused the tail of any long pipeline below level 3, which redis-py used to get through. Its timeout is for each read of its socket, and only go-redis has one for a whole pipeline.
So the four seconds count from a command's turn, and the command whose reply is next always has its turn. That needs no name from the client, which matters since redis-py 4 gives none.

redis-py 8 also times out while it writes. That takes a pipeline beyond a connection's 64 MiB on a slow slot, and then the rest is refused. The same rule for nameless clients would break bulk loads, so a redis-py 4 with a timeout is not covered there.

The check of promises found a mistake here on its first run. Under TLS, the flag that tells a client's pause from the link's was cleared before the door looked for a new pipeline. So go-redis's
deadline never began again, and a connection that was 3 s old had every command refused. No test had used one TLS connection of go-redis for that long.

## A write to a quiet group

The Go client reads a group's index before a write if it has heard none for a second. With 4,000 groups and 600 doors nearly every write would pay that. But the index's age has no part in safety: an old one can only bring `TOOOLD`.

| option | verdict |
|---|---|
| Keep every index fresh in the background | 2.4 million reads in each period, and no group would ever rest. Not built. |
| Send `after` = 0 until told better | Once a group has forgotten any client, each door's first write to it is refused, and logged. Not built. |
| **Read each index once, and trust the last one heard until a group refuses it** | Chosen. 600 doors are well within a group's 4,096 clients. `TestEachOf600Doors...` counts one request a write, and `TestAWriteToAQuietGroup...` no read in 100 writes to 4,000 groups, an hour apart. |

The price is one coincidence. If the group has forgotten the door, and the write's host fails just then, the write ends in `UNKNOWN`. The Go client keeps its rule, which narrows that window to a second.

## Batches

A door learns of level 3 from an empty batch. Simply trying a real one looked cheaper, but is wrong: if one attempt is lost with its host and the next is refused for the level, its commands end in doubt although a quorum was there.
A batch whose result was lost is `UNKNOWN` for every command, since nobody knows where it stopped.

At first any batch could return 32 KiB of values. An attack with 2,400 batches of an `INCR` and a `GET` of 20 KB overran the 8 MiB of results that a group keeps, and after one host's death thousands of writes ended
in doubt. Now a batch returns 256 bytes of values for each command, and takes request numbers in proportion to its largest result. The client's window of numbers so bounds a door's results in a group to 1 MiB.
More than four to eight doors that each fill that window in one group can still overrun it.

The same attack found that a batch which stops at a large value had its whole tail logged again, and again: 1,000 `GET`s of 40 KB in one slot took 14 s and 993 entries, where f88932a2 took 0.4 s and none.
A batch now ends ahead of a read that is not expected to fit, and one that stops early limits the next to twice what it ran.

A fleet that f88932a2 had committed could not be raised at all. `rollout commit` only finished the last commit, and the directory took a second one to the same goal for a repetition. Changing that rule would have
made old and new builds apply one entry differently. So the driver opens a rollout from the goal to itself, and commits that.

## The guard for go-redis

The old guard knew a repeated pipeline by a digest of all of it, which it had because it waited for the pipeline's end. Without that wait the door must decide at the first write. So the digest is of that write and the client's machine,
which is less exact. To make up for it, it is armed only on evidence: replies still in the kernel after 4.5 s, or a connection that ends late with replies owed. A lone small write is never refused.
Counting one refusal for each recorded write was considered, and dropped: another caller's equal write could use it up, and the repeat would then run.

The first version dropped the look at the kernel's queue, and relied on seeing the close. The end-to-end test showed that the repeat can come first. With that look back, it still came first once, on a loaded machine
whose kernel had taken the replies. So large replies that seem to have arrived now make a suspicion, and a matching write waits up to 250 ms for the first connection to end.

## A stop

A door inside a bare host does stop. A busy client that waits for its replies is never silent, so a stop that waited for silence split its pipeline at the time limit, and the client would send the head again.
Now a stop keeps the replies back for up to a second. Such a client then falls silent exactly where its pipeline ends.

## Speed

`bench/door.sh`, one host with 64 groups and real syncs, everything on three cores of a machine whose other cores were overloaded. Two runs each, alternating. Figures are commands a second.

| | f88932a2 | supervised door | door inside the host |
|---|---|---|---|
| `SET`, 50 connections, single | 12,200 to 23,500 | 16,400 to 16,500 | 15,000 to 19,100 |
| the same, `-P 16` | 13,500 to 14,800 | 73,900 to 89,700 | 114,800 to 132,100 |
| the same, `-P 200` | 19,100 to 19,400 | 102,300 to 132,700 | 191,800 to 203,700 |
| 12,000 pipelined `INCR`s of one key | 5.9 to 10.6 s | 0.04 to 0.05 s | 0.03 to 0.04 s |

A door in its own process takes about 9 µs of processor time for a pipelined `SET`, and 36 for a single one. System calls are the largest part. Three things were tried, in three runs each, and none showed above the noise:
`GOGC=800` (8.3 to 8.8 µs), and yielding once to gather more before a write to the client (8.9 to 9.6) or to the host (8.3 to 9.9), against 8.8 to 10.0.

The worst gap was with large values. A connection had up to 1,024 requests in flight, whatever their size. The host refused some, and the door sent or read the values again.
With eight pipelines of 200 values of 1 MiB, one write was refused for its whole four seconds. A connection now has 2 MiB in flight, and a read counts as much as the last one brought.

| | before | after |
|---|---|---|
| 400 `GET`s of 1 MiB in a pipeline (three hosts before, one after) | 2.2 s | 1.3 s |
| eight such pipelines at once, of 200: errors; the door's peak memory | 2; 753 MB | 0; 556 MB |

Batches across the slots of one group would save log entries for pipelines of random keys. They were not built: the aim was met without, and one doubt would then cover many slots.
