# service-43: after a refused SELECT, a connection wrote to database 0

**Found by** an independent test of stock clients.

**How it showed.** ioredis with `db: 1` reports the refusal of its `SELECT` only as an event, and goes on. Its `SET` and `DEL` overwrote and deleted another application's keys.

**The cause.** The refusal left no trace in the connection.

**The fix.** A connection remembers that it has asked for another database, and every read and write is refused until `SELECT 0`. That is part of the state that a door hands to its successor. It also holds for a `SELECT` inside `MULTI`.
A door of 93481c62 ignores that field, so a reload back to such a door brings the bug back for the connections that it takes.

**The other refused settings.**

| setting | if the client goes on | now |
|---|---|---|
| `CLIENT REPLY OFF`, `SKIP` | It takes each reply for that of a later command. | The connection ends behind the refusal. |
| `WATCH`, `MULTI` | Nothing between `MULTI` and `EXEC` runs. A `MULTI` with arguments is refused, though. | That closes every slot. |
| `CLIENT TRACKING` | It would cache values for ever. node-redis with `clientSideCache` was seen not to go on. | unchanged |
| `HELLO 4`, a wrong `AUTH` | The connection keeps its protocol and its rights, as with Redis. | unchanged |

**The tests.** `TestAfterARefusedSelectNothingTouchesDatabase0` and `TestARefusedRequestForNoRepliesEndsTheConnection`.

**The cost.** An application that names another database, and happened to work, now gets errors. It must use database 0 and a prefix for its keys.
