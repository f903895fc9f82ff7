# service-23: ioredis's later commands overtook those that had waited for a master

**How it showed.** ioredis was idle while its [one master](service-5-one-host-for-a-key.md) restarted, and then added to 30 keys, a command each millisecond. A key's additions were answered out of order.

**The cause.** With no master, ioredis keeps that host's commands for 100 ms, and reads the slots. It then sends what it kept to the new *master*, and later commands to the *leaders*, at the same moment.
It also changed connections in mid-stream whenever it read the slots, since each host named itself the master, and a follower's `MOVED` made it read them.

**The fix** (`kv/ioredis.go`). Both ways now lead to one connection. The master is given every slot that it has a replica for. All hosts name the same master, the lowest that leads a group, once they have seen that it runs.
A host that leads anything serves ioredis without redirecting it, and a stopping host redirects to the next master. In a fleet whose hosts all hold every group, ioredis so uses one connection.

**The test.** `TestIoredisKeepsTheOrderOfCommandsThatItSendsWhileItLooksForItsMaster` failed at its first restart, and now passes all thirty, in 5 runs of 5. `kv/ioredis_test.go` has the rules.
With one key or three, on three hosts and on ten, 48 restarts under an idle or a busy client changed no order. Before, 3 of 48 did.

**The cost.** One host takes all of ioredis's commands for its cell, and forwards those that it does not lead; not measured. If it freezes, all of them wait, where a part did. If its replica of a group has stopped,
that group's commands are redirected again after each reading of the slots.

**Open.** A client that goes on sending while it is redirected, which a planned stop of its master needs: see [what was tried](../../limits/impossible-stock-clients.md). The groups of other cells still have two ways, since the master must redirect them.

**Attack.** Someone else read the redirects for loops between a stopping host and a master that is catching up, found none, and ran the long tests with ten hosts and 64 groups, in which ioredis saw no error. A master whose replica has stopped was not run.
