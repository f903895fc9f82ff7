# service-125: two pipelines of redis-py took over two minutes

**Found by** the rig's stage `stock-pipelines`, with seed 1201, on a badly overloaded machine.

**The cause** is no hang. Below level 3 a slot's writes commit one by one. In that run the 12,000 `INCR`s went on at 11 a second, and go-redis's, just before, at 16.
With the same seed and less load, they took 32 s, and promise 93 held. `behind-doors-tls` passed too.

Nothing was changed. The stage still breaks promise 114, with [pipelines that need longer than their client waits](../../limits/impossible-for-stock-clients.md), or more memory than a connection has.
