# What stock clients do by themselves

Five tests of service-3, -5, -7 and -9 are still expected to fail. For each, this says what the server can see, and what was tried. Someone else has tried to refute it: see the end.

For comparison, the same scripts were run against three masters of Redis 7.0.15 in cluster mode, with the first restarted, and with ioredis 6.2.0, node-redis 6.4.0 and redis-py 4.3.4:

| case | Redis | `kv` |
|---|---|---|
| ioredis is idle during the restart | out of order, in 3 runs of 3 | [in order](service-5-one-host-for-a-key.md) |
| ioredis stalls during the restart | a key's first addition is answered with 8 or 10, in 3 of 3 | with 10 |
| node-redis stalls during the restart | command 303 runs behind "Socket closed unexpectedly", in 2 of 2 | command 300 does |
| redis-py pipelines `INCR` of a word, and then `SET` | the `SET` runs | it runs only if both were redirected |

## No server can mend these

**ioredis stalls while a host restarts** (`TestIoredisKeepsAKeysOrderThoughItStallsWhileAHostRestarts`). It writes to the closed socket until a write fails, and keeps the rest in its offline queue.
`flushQueue` empties that queue first, so the commands that were written are sent again last. Showing it one master was tried, and is in the code. All commands now go to one host, on one connection, and the test still fails in 5 runs of 5:
they are in the wrong order before they leave the client. Only a socket that never closes would help, and a host that has stopped has none.

**node-redis writes to a closed socket** (`TestNodeRedisRunsNothingBehindCommandsThatMetAClosingConnection`). It fails what it wrote, and sends the rest on a new connection. That looks like any client that begins a pipeline as soon as it has connected.
Refusing such a pipeline was tried. The test then passes, but a new client on a healthy fleet had 800 of its first 1,000 commands refused, and one that had lost nothing in a restart had 200 refused. Its caller is told of every command that failed.

**redis-py goes on behind a redirected command that fails** (`TestRedisPyRunsNothingBehindARedirectedCommandThatFails`). It sends such commands on one by one, so they keep their order and run once.
The second host sees a caller who has read an error and goes on. Two mends were tried, and each passes the test.
- Every error closes its slot, even one that came alone. Then every caller is refused for a second after any error, and three other tests fail, one of them for a retry under a request id.
- A host that has the replica serves such a client's pipeline, and does not redirect it. That only moves the fault. The same restart's standby has no replica, and must redirect. And a host that is catching up made reads wait,
  which `TestAStandbyRedirectsPipelinesUntilItsReplicasCanAnswerARead` forbids. A library that is not known by name, and always pipelines, would also never be told to leave.

## These could be mended, at a price that was not paid

**A pipeline that outlasts a stop** (`TestAPipelineThatOutlastsAStopIsAnsweredOrHasNoEffect`).
Nothing of a pipeline may run until it is whole, and a packet that ends with a command looks whole. Waiting for half a second of silence behind every 512 bytes or more was tried, for redis-py too, and passes the test.
But a pipeline of 100 `INCR`s then took 501 ms on loopback, and any shorter wait fails on a slower link.

**A pipeline that timed out goes to another host** (`TestAPipelineThatTimedOutIsNotRunAgainByAnotherHost`). That needs a link too slow for its replies, and a change of the client's slots within those 5 s.
One table of expected pipelines for all hosts was tried, inside the test's one process, and passes 6 times of 6. Real hosts share nothing but their groups' logs. The first learns of the timeout some 10 ms before the second gets the pipeline,
so a message would be a race, and the second would have to ask before it runs any pipeline that both writes and reads. That is a new protocol and a round trip for each such pipeline. [`ONCE`](impossible-resend-without-an-id.md) gives the same for any client.

## The attempt to refute this

- **A go-redis pipeline whose end is misjudged** stood here too, and is [mended](service-7-long-pipelines.md). A link stops only behind a packet that is full to its last byte, so only such a pipeline need wait.
- **A pipeline that outlasts a stop** has no such narrow form. redis-py's comes in pieces of whole commands over TLS, it gives no name, and its head has run before anyone knows of a stop.
  So this one is not impossible, but costs every unnamed client half a second for each pipeline. That mend is still left to take.
  Having the stop finish what it has begun was considered, and not written. It does so already until its time is up. A longer time only moves the limit, and a connection that `Shutdown` left open would pass the test, but end with the process.
- **A pipeline that goes to another host** is not impossible either, but no cheaper way was found.
- The three that no server can mend stand. That was judged by reading, with no new attempt.
