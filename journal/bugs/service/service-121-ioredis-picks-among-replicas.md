# service-121: after a door's restart, ioredis 5's cluster client lost its order for good

**Found by** an independent test of stock clients, on real processes.

**How it showed.** A minute after its master's door had been restarted, the earlier of two `SET`s of one key won in 80 of 500 tries.

**The cause.** ioredis drops a node that has closed, and picks another at random for each command until it gets `MOVED`. A door never says that, and two others had been named.

**The fix.** ioredis before 6 is told of only one other. If that goes too, it begins again with the addresses that it was given.
One `MOVED` from a replica was not built, since the commands under way at two doors would still change places.

**The test.** `TestIORedisIsToldOfOnlyOneDoorToFallBackOn`.

**The cost.** The promise of "two more as replicas" no longer holds for those versions. If both doors are lost, and the client was given no other address, it serves nothing until one returns.
An independent attack showed that, when the cut still applied to version 6, which keeps its order anyway.
