# service-39: redis-cli could not follow a redirect to an IPv6 address

**Found by** an independent tester of the clients, on real processes.

**How it showed.** `redis-cli -c` said that it could not connect to `[::1]:7402`, for each key that another host led.

**The cause.** `MOVED` had the address in brackets. Redis gives none, and redis-cli looks them up as part of the name.

**The fix.** An untagged `MOVED` has no brackets. A tagged one keeps them, since the Go client dials it as it is.

**The test.** `TestARedirectToAnIPv6AddressHasBracketsOnlyIfItIsTagged` failed without the fix.

**The cost.** That change of protocol.

**Attack.** Another tester ran redis-cli and all four libraries through restarts over IPv6, with and without TLS. It held. go-redis with fixed `ClusterSlots` could not dial such an address, so that was not tried.
