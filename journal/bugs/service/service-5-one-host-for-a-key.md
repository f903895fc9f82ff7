# One key's commands were redirected to two hosts

**How it showed.** Through a restarting host, go-redis sent `SET k first; SET k second` among over 1,024 slots. Both were acknowledged, and `k` held `first`.

**The cause.** Each refusal chose its host when it was made. Beyond the table of closed slots it chose again for each command, and a command that was not read was redirected as slot 0.

**The fix.** The reply is chosen when it is reported, in the order of the commands, and a closure remembers its host: one for a slot, or one for each group. A command that was not read has the slot of its key,
or gets `ERR` if that was not read either. A leader no longer redirects node-redis, which comes straight back, nor ioredis for overload, which a follower sends back: their commands went round, and could start anywhere.

ioredis splits a key's commands by itself. It neither connects again nor reads the slots when an idle connection closes, as in a restart, and sends each command for that host to another *master* at random.
So it is shown only one master (`kv/ioredis.go`). Each range begins with an entry without a name, which it skips. It then takes the leader for a replica, and still sends that the range's commands.
If the master's own connection has closed, it keeps the commands for 100 ms, reads the slots, and sends them in order to the new master. That rests on ioredis 6.2.0's source, as the empty ranges of node-redis do on its.

**The test.** `kv/split_redirect_test.go` and `TestAClientThatWouldComeStraightBackIsNotRedirectedByALeader` fail without the fix, and pass with it.
So does `TestIoredisKeepsAKeysOrderAfterAHostRestartedWhileItWasIdle`, on real processes: the second addition to a key was answered with 3. `TestIoredisIsShownOneMasterWhichIsNotAboutToStop` is its quick guard.
The test of large pipelines in a rollout no longer excuses keys that ioredis has split.

**The cost.** node-redis, and ioredis under overload, get `ERR` where they got `MOVED`. ioredis's `nodes('master')` has one entry. It calls its other connections read-only, so a follower
no longer redirects its reads, and those cost a further hop until a write has been redirected. Speed: not measured.

**Attack.** Random pipelines with random failures never had one slot sent to two hosts.
On nine hosts, of which the master held few groups, four were killed or restarted in turn, and ioredis kept each key's order, with no error. Reads that a follower serves are confirmed like any other.
One more cost was found. If a host has restarted while ioredis was idle, and its master then freezes, that host's commands wait for the master too: of 100, none was answered in 6 s, where 71 were with six masters.

**Later.** Commands that ioredis sent while it looked for its master still changed places, which is [service-23](service-23-ioredis-changes-connections.md). A client that stalls has [no fix](../../limits/impossible-stock-clients.md).
