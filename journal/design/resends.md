# Pipelines that a client sends again

## The problem

With no fault, go-redis 9.21 sent one `INCR` to a new key and got 4. A pipeline also counted twice across a door's reload, and when its resend reached another door. And a healthy job had its whole next run refused.
The guard assumed a timeout of 5 s, covered only clients that gave go-redis's name, knew a pipeline by its first write, and lived in one process.

## What the clients do

Read in `options.go`, `error.go`, `redis.go` and `osscluster.go` of go-redis.

| version | names itself | timeout | retries |
|---|---|---|---|
| 8.11.5, 9.0.5 | no | 3 s to write a pipeline, and 3 s for all its replies | three, of the whole pipeline, after a timeout or a broken connection |
| 9.21.0 | name and version | the same | the same, after 8 to 512 ms |
| 9.22.0, 9.24.0 | name and version | 5 s and 5 s | the same; in 9.24 after 10 ms to 1 s |

It closes the connection first, and sends the same bytes on another, which may be an old one from its pool. Its typed commands are in lower case.
What redis-py, ioredis and node-redis do is in [stock-clients.md](stock-clients.md), and was not read again.

## The options

| option | verdict |
|---|---|
| Answer everyone within 2.4 s of a pipeline's first byte. | It cuts every bulk load short, and does nothing for a slow link. Kept only for clients that give go-redis's name. |
| Make the client give up, with a reply that it cannot parse. | That cannot overtake a value that is half sent. |
| Start a pipeline only when it is whole, as f88932a2 did. | Its end is a guess too, and it does nothing for late replies. |
| Derive a request id from a pipeline's bytes. | Equal pipelines are common, so each would need a second commit to say that its replies have arrived. |
| Warn through each group's log, as f88932a2 did, or through a key. | It needs a quorum just when one is slow, and a door applies no log, so it would read before each write. |
| **Notices in the memory of three hosts.** | Chosen. It needs no quorum, level or format, and is the same for a reload, an old process with TLS connections, and a load balancer. |

Only the last was built.

## The design

1. A pipeline is known by its machine and its first 512 bytes. Those come in its first packet, so nothing waits for the rest.
2. One function, `queue.risk`, says whether a connection's replies are in doubt. It is asked just before the client's timeout, and when the connection ends. It goes by facts: replies that are owed or unacknowledged, and input that is still arriving.
3. Its answer is the connection's notice, which is withdrawn if the replies arrive after all. All doors hear it.

The notice must be out before the timeout, since a resend can overtake the close. A tenth of the timeout, 300 ms, covers its way to a host and the 100 ms for which a door trusts what it has heard.

**One guess from timing stays.** A proxy that buffers acknowledges what it has not delivered, and closes cleanly. That looks just like a job that has its replies and exits.
So a close of go-redis near its timeout still counts, but only if the replies outweigh the pipeline that the link has just carried. A job of `SET`s is never refused; one that writes, reads a large value, exits after 5 s and repeats those very bytes is refused once.
An error without effect is better than a write that runs twice.

## The runs

go-redis 8.11.5, 9.0.5, 9.21.0 and 9.24.0 at their defaults, plain and in cluster mode, with and without TLS, at levels 1 and 3, on real processes. A proxy sent each new connection to the other of two doors.
The cases were 10,000 writes in one slot, replies at 128 KiB/s, commands at 32 KiB/s, both with and without a proxy that buffers everything, and a connection that is broken within the pipeline.
No pipeline that timed out ran twice. Two of the 32 that were broken did, both under TLS on crowded cores. So did four in a second run, with and without TLS.
A break gives no warning, so its notice races with the resend if that goes to another door.

## Wrong guesses

- A pipeline that trickles in was first only a suspicion, to be confirmed by the close. With real go-redis 8 at 32 KiB/s it counted twice: a proxy passes the close on behind the rest of the pipeline.
- The cluster client of go-redis 8 sent its pipeline again after 70 s and more. It cannot read Redis 7's reply to `COMMAND`, and dialled again for each command: 22,000 times for one pipeline's four attempts. RESP2 now gets Redis 6's form.
- Using up a notice at its first refusal is unsafe for pipelines that only begin alike. It is done only where the 512 bytes are the whole pipeline, or one broken connection would stop a hot counter for 20 s.

An attack on the first version found more.

| find | mend |
|---|---|
| A resend whose first write lay behind a failure was refused only in that slot. | The guard's refusal comes first. |
| Large `SET`s, sent one by one over a full link, passed for one slow pipeline, and a job's next run was refused. | A piece of go-redis with 16 commands or fewer is taken to be whole. Longer pipelines on a full link can still be mistaken so. |
| If the first three hosts were too old, a notice reached nobody. | A round asks another host for each that fails. |
| A change of password within a pipeline ended the connection after 16 commands, and the head came again. | For 10 s only wrong passwords count against such a connection. |
| Sixty `CLUSTER NOTICES` of 1 MB took gigabytes to decode. | More than a board holds is refused first. |
| redis-py 4 that began with `INFO` passed for an old ioredis. | Only `info` in lower case does. |

## What is left

A head has since come to [wait for a command that is cut](../bugs/service/service-110-a-resend-that-is-read-differently.md), and to [include the first write](../bugs/service/service-114-beside-a-frozen-door.md).
Breaks, ioredis and dead doors were taken up in [service-73](../bugs/service/service-73-a-break-counts-twice.md). A proxy that takes a small reply and then closes looks like a client that is done.
These are [resends without an id](../limits/impossible-resend-without-an-id.md).

## The cost

A write waits for one round trip to two hosts if its connection is new, or its door has not asked for 100 ms. A door inside a host now connects to two others.
go-redis before 9.22 gets `UNKNOWN` after 2.4 s where it got a second run. So does any client without a name that writes in lower case, which used to have 4 s.

The door that loses a connection has since come to keep more than its notice names, [for ioredis](../bugs/service/service-150-resends-of-ioredis-that-ran.md) and [for redis-py](../bugs/service/service-152-pipelines-of-redis-py.md).
