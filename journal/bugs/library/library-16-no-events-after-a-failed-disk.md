# A failed disk stopped a host, and its events said nothing (library-16)

**How it showed.** By reading. The last call of `Events.Leader` still named the host, as did `Group.Leader`, so an application went on with a leader's work beside the successor. `Events.Stopped`, which the guide says to alert on, was not called.

**The cause.** The host stopped its shards as `Close` does, and only `Host.Done` told of it.

**The fix.** After a failure each replica is announced as without a leader, and as stopped with that cause, before `Done` is closed. `Close` still announces nothing, since its caller knows.

**The test.** `TestAHostThatItsDiskStopsTellsThatItsReplicasHaveStoppedAndLostTheirLeader`. Without the fix the last leader is the host itself, and no stop is told.

**The cost.** None.

**Attack.** By reading, a shard has ended before its replicas are announced, so no two calls for one group overlap. A callback that calls `Close` waits for itself, as it does in any event, and the godoc now says so.
