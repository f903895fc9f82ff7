# How a request finds its leader

**Problem.** A handover takes milliseconds, so a client's backoff could easily be most of a pause. And one connection
carries many groups: with Redis's replies in order, one paused group would stop them all.

**Decisions.** Stock clients get `MOVED` and ordered replies. Our own wraps each command in `TAG`, is answered out of order,
and may be served by any replica, which passes the write on and names the leader. The client retries four times without any
pause, and shuns a host that failed until it has answered a `PING`, so that no request pays for finding out.

**A wrong guess.** I expected being served by a follower to shorten the pause, against being redirected by one that still
believes in a dead leader. It does not. The longest pause in three runs each of `afloat bench --rate 5000 --for 3s`, with
10 hosts and 64 groups on one busy 32-core Xeon; the second row is the same build without `r.anywhere` for tagged commands:

| | `kill -9` a host | `kill -STOP` a host |
|---|---|---|
| any replica serves | 7.8, 18.7, 7.8 ms | 992, 1,005, 991 ms |
| followers redirect | 8.3, 10.7, 12.2 ms | 997, 993, 999 ms |

Quick retries hide the difference, and a silent leader costs the election timeout either way. It stays because it also
serves a client that can reach a follower but not the leader.

**A bug in the first version.** Commands queued behind a failed one in their slot were refused, so that a retry could not be
overtaken. But a command that fails at once, with `MOVED` or for load, has nothing queued behind it yet, and the next in the
same packet ran. I found it by rereading, and a test then showed it. A failure now also refuses what has arrived and is not yet parsed.
A review found the next case: the failure's reply can wait behind a slow slot, and what arrives meanwhile cannot be the retry either.

**And in the second.** What arrived after the reply had left was still run, since it might be the retry. Nothing in the protocol tells the two
apart, so now the slot stays closed for the life of a connection that pipelines, and `MOVED` to the same host gets the client a new one. Reading go-redis for this
showed something worse: if a pipeline's first reply is `TRYAGAIN` or `CLUSTERDOWN`, it sends all of it again, so adds to other slots counted twice
with no connection broken. Those words are no longer said to a pipeline. Closing the connection at the failure was ruled out by the same reading, since that too makes it
send everything again. Closing slots on every connection would be exact, but would cost a client that waits for each reply a new connection for each refusal under overload.

`MOVED` to the same host later proved worse than what it cured, and is gone: see [stock clients](stock-clients.md).

**Stock clients need true leaders.** I assumed that the directory's preferred leader was hint enough for a group that a host
does not hold. With five hosts there is no such group, and the tests passed. With ten, and go-redis v9.24 setting keys from
eight goroutines for 6 s, `afloat local stop` of one host gave errors for as long as it was down: every reload of the slots
named it again. Even with five, one run in four had errors, since the host closed before the client had reloaded.

| go-redis, 10 hosts | errors | slowest `SET` |
|---|---|---|
| planned stop, before (2 runs) | 50, 39 | 556, 557 ms |
| planned stop, after (3 runs) | 0, 0, 0 | 21, 67, 14 ms |
| a whole `rollout forward`, after | 0 of 103,041 | 17 ms |
| `kill -9`, after | 8, within 0.6 s | 527 ms |

Two changes made the difference, and were not measured apart. A host now asks the fleet who leads when a stock client wants the
slots, and goes on redirecting for 500 ms before it closes if one is connected. The cost of that survey was not measured on 600 hosts.
A review later moved it to the directory's hosts, which share one poll among all who ask: with every host polling, it grew with the
square of the fleet. That was reasoned and counted in a test, not timed; the table is from before it.

**The parser is our own.** redcon writes our replies, but its reader has no limit on a command's size. Ours skips an oversized
command as it arrives. With the client, over loopback, and with a state machine in place of Raft, a `SET` of 100 bytes took 2.6 µs
and 3 allocations (`go test ./kv -bench ClientAndServer -cpu 2`).
