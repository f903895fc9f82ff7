# The record of clients' requests, repeated at 05ebd03f

A checker who wrote none of the code ran an earlier tester's harness once, unchanged, with seed 4242: 480 s on six cores. The harness is not in this repository.

**The method.** Real hosts and doors serve the Go client, go-redis, ioredis, node-redis and redis-py. Meanwhile they are killed, paused, cut off and overloaded, lose power, get old or empty disks, and are rolled forward and back. One run has TLS.
The checker first caught every forged record, and then judged 1,897,365 operations. Scripts try single promises, and the eleven finds that this harness showed at f6815574.
Errors are not judged at a faulty host's own door, nor for cluster clients while any door is faulty. Wrong answers always are.

**Of 249 promises, 5 were broken, 100 held, and 144 were not decided.** At f6815574, 14 were broken. Ten of the eleven finds did not show. The checker found no lost acknowledged write.
"Held" means only that this short run showed no breach. Among the undecided is 121, which [the rig has broken](../bugs/storage/storage-90-a-short-entry-shares-a-damaged-part.md).

| promise | what happened | in the README's known issues |
|---|---|---|
| 9 | With one of three hosts down, another rebooted. A group did no write in the 6 s watched. | yes |
| 13 | ioredis sent 18,380 `INCR`s without `ONCE` while its door was killed six times. The key had 18,438. | yes |
| 28 | A connection that named itself redis-py sent two commands that failed, and a `SET` after one stall of 2.5 s. That ran. | now: it had named only two stalls, though docs/kv.md had this case |
| 28 | After a reset, a `GET` of redis-py's cluster client, 4 and 7, ran behind an `INCR` that got `UNKNOWN`. | yes |
| 28, 114 | After a reset, a resent `GET` of ioredis and of redis-py saw the write with `ONCE` behind it. This is the one find that still shows. | yes |
| 37 | In a flood of writes of 400 KB, some ended as unknown, and were not refused. | yes |
| 114 | go-redis got `ERR not run` in pipelines of 60,000 commands, and in short ones over a long round trip beside 5,000 busy connections. | yes |

## Again at d0ea8a41

A later tester's harness ran once, with seed 5151, on four cores. Its checker caught every forged record, and judged 1,622,561 operations. It found no lost acknowledged write.
Ten promises were broken (2, 3, 9, 13, 15, 28, 37, 39, 114 and 255), against fifteen at b81417cd, and 95 held. Six of that tester's fourteen finds still showed.
Under faults, three additions without `ONCE` ran twice, and three writes with it were out of order, through go-redis's and ioredis's cluster clients and plain redis-py. The run at b81417cd had both kinds too. These six were not traced one by one; [a later experiment](../bugs/service/three-writes-with-once-out-of-order.md) shows the likely cause.
