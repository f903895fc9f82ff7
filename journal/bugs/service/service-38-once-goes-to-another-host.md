# service-38: go-redis sends ONCE to another host than the rest of its key's commands

**Found by** an independent tester of the clients, on real processes.

**How it showed.** With no fault, a pipeline of `ONCE … SET k v` and `GET k` read nothing in 167 of 200 tries. ioredis did so in a fleet of two cells, for calls that were not awaited, but not in its `pipeline()`.

**The cause.** These clients do not know the command. go-redis takes its first argument, the client's id, for the key, and sends the two commands to two hosts at once.

**Open.** The host that gets the `GET` sees a lone read, while the write may still be in the client. It cannot wait for what it does not know of. The other host sees a lone `ONCE`, just as from a caller who waits for each reply.
To redirect that comes too late. To refuse it would end every use of `ONCE` through go-redis as it is, and the later command would still run behind a failure. A new command with the key first would be routed rightly, but leaves this one as it is.

The caller can mend it: `SetFirstKeyPos(6)` on the command, which docs/kv.md now says.

**The test.** `TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey` is expected to fail. `TestGoRedisKeepsOnceInOrderIfItIsToldWhereTheKeyIs` passes.

**The cost.** None.

**Attack.** Another tester refuted part of that. With all of go-redis's slots on one host, none of 200 was wrong, and a server could show it such slots. That works only where one host holds every group, and sends it all the traffic. For a fleet of several cells the argument stands. It was not built.
