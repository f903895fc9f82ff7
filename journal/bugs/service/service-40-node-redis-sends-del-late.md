# service-40: node-redis sends DEL and MSET behind later commands

**Found by** an independent tester of the clients, on real processes.

**How it showed.** On an idle fleet, `del(k)` and then `set(k)`, with no wait in between, left no key, 50 times of 50.

**The cause.** The cluster client of node-redis 6.4 takes more turns to queue a command that may span shards. On the wire, `SET` came before `DEL`.

**Open; no server can mend it.** The server gets the very bytes of a caller who has set the key and then deleted it. Await such a command before the next one for its key.

**The test.** `TestNodeRedisKeepsADeleteAheadOfTheNextCommandForItsKey` is expected to fail.

**The cost.** None.

**Attack.** Another tester read the client, and found no way round it.
