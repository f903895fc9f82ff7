# What stock clients do by themselves

These cases are still expected to fail. For each, this says what the server can see, and what was written and run.
Four that stood here are mended: [a pipeline that outlasts a stop](../bugs/service/service-21-a-pipeline-that-outlasts-a-stop.md), [one that goes to another host](../bugs/service/service-22-a-pipeline-that-goes-to-another-host.md),
[ioredis without a master](../bugs/service/service-23-ioredis-changes-connections.md), and [redis-py at a stopping host](../bugs/service/service-9-behind-every-error.md).

For comparison, the same scripts were run against three masters of Redis 7.0.15 in cluster mode, with the first restarted, and with ioredis 6.2.0, node-redis 6.4.0 and redis-py 4.3.4:

| case | Redis | `kv` |
|---|---|---|
| ioredis is idle during the restart | out of order, in 3 runs of 3 | [in order](../bugs/service/service-5-one-host-for-a-key.md) |
| ioredis stalls during the restart | a key's first addition is answered with 8 or 10, in 3 of 3 | with 10 |
| node-redis stalls during the restart | command 303 runs behind "Socket closed unexpectedly", in 2 of 2 | command 300 does |
| redis-py pipelines `INCR` of a word, and then `SET` | the `SET` runs | it runs only if both were redirected |

## The client changes the order

**ioredis stalls while a host restarts** (`TestIoredisKeepsAKeysOrderThoughItStallsWhileAHostRestarts`). It writes to the closed socket until a write fails, and keeps the rest in its offline queue.
`flushQueue` empties that queue first, so the commands that were written are sent again last. Sending all of them to one host, on one connection, was tried and is in the code. The test still fails:
they are in the wrong order before they leave the client, and a client that meant that order would send the same bytes. Only a socket that never closes would help.
Leaving the kernel one that drops all packets, and so never resets, was tried. The test then passes, but Linux keeps such a socket for a minute at most, and a pipeline of 10 MB hung for 115 s. It did not help node-redis, and was not kept.
A host that is killed [can cause the same](../testing/node-clients-under-faults.md), with no stall.

**ioredis goes on sending while it is redirected** (`TestIoredisKeepsAKeysOrderThoughItGoesOnSendingWhileItIsRedirected`). At the first `MOVED` it sends new commands to the other host, while earlier ones are still on their way to the first.
The second host cannot know of those. It takes two commands for one key within a round trip, and a caller who does not wait for the first: with replies that take 20 ms the test failed in 5 runs of 5, and on loopback 24 restarts did not show it.
The only other way to move the client is to close its connection. That was tried, and failed in 3 runs of 20, probably by the two queues above. It would also put at risk the pipelines that a redirect keeps in order, so it was not taken.
Answering before the commands arrive was tried too: the host never redirects, and ends the connection with 2,000 errors that ioredis retries, so that it moves all that is under way in one step. The test then passed 20 runs of 20.
But each error beyond its commands is an `error` event, and that ended the process of an ioredis that was not in cluster mode. No server can know how many commands are on their way, so that was not kept.

**node-redis writes to a closed socket** (`TestNodeRedisRunsNothingBehindCommandsThatMetAClosingConnection`). It fails what it wrote, and sends the rest on a new connection. That looks like any client that begins a pipeline as soon as it has connected.
Refusing such a pipeline was tried. The test then passes, but a new client on a healthy fleet had 800 of its first 1,000 commands refused, and one that had lost nothing in a restart had 200 refused.
That breaks the promise of no errors in a planned rollout for every such client, to mend a case in which the caller is told of each command that failed.

**redis-py goes on behind a redirected command that fails** (`TestRedisPyRunsNothingBehindACommandThatFailsThoughAHostWithoutAReplicaRedirectsThem`). It sends such commands on one by one, so they keep their order and run once.
The second host sees a caller who has read an error and goes on. A host that is stopping or catching up now [serves them itself](../bugs/service/service-9-behind-every-error.md). One that has no replica, or has not opened its store, cannot. Four mends were tried for that.
- Every error closes its slot, even one that came alone. Then every caller is refused for a second after any error, and three other tests fail, one of them for a retry under a request id.
- The first host holds the commands until its store is open. The pipeline then waits all that time, where one election is promised, and with a `socket_timeout` of 2 s, two additions counted three.
- It redirects a slot's first command, and refuses the rest. The test passes, but a client that met no failure got errors in a planned rollout, on real processes.
- It redirects with `ASK`, so that the second host knows these commands by their `ASKING`. The test passes. But if another caller of that client learns the new address meanwhile, they come without it, and the `SET` ran.
  And a host that does not know `ASKING`, as no earlier build does, fails every one of them.

## A stop must end

redis-py sends all of a pipeline again if its connection breaks before the last reply. Having the stop finish what it has begun is in the code, until its 13 s are up. A longer time only moves the limit.

**The replies outlast the stop** (`TestAPipelineWhoseRepliesOutlastAStopIsAnsweredThoughTheKernelHasNoRoom`). The writes have run before the size of the replies or the stop is known. Dropping the values and leaving the rest to the kernel
[was tried, and is in the code](../bugs/service/service-32-replies-that-outlast-a-stop.md). If the kernel has no room either, nothing can tell the client.
A [warning](../bugs/service/service-22-a-pipeline-that-goes-to-another-host.md) for each write was tried. redis-py sends the commands again one by one, so another caller's equal command was refused too, and a client that came back after 21 s still counted twice.
Such a client is slow by the very nature of the case, and nothing bounds how slow. So this is [a resend without an id](impossible-resend-without-an-id.md), as after a crash.

## An error, but no wrong answer

**go-redis's pool holds four closed TLS connections** (`TestAGoRedisPipelineOverTLSSeesNoErrorThoughItsPoolHoldsFourClosedConnections`). The pipeline spends its four attempts on those, and dials nobody, so no server runs while it fails.
Having it drop those that it uses [was tried, and counted writes twice](../bugs/service/service-15-closed-tls-connections.md). An idle one a server reaches only by bytes that the next pipeline reads, which has then spent its attempt. And go-redis counts a reset like an orderly close.

## Who has tried to refute this

Someone else read the arguments on the two stalls and on redis-py's redirects, and let them stand. The next reader then mended four cases that had been called too dear, and added the two about ioredis's redirects and the end of a stop.
A third reader attacked them all, mended more of redis-py's redirects and of the end of a stop, and ran the attempts with a socket that drops packets, early answers, holding, refusing, `ASK` and warnings. Each only moves a limit, or breaks another promise.
