# service-34: one host's CLUSTERDOWN made redis-py count three times

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A host came back on an empty disk. A pipeline of redis-py had one `GET` for it, and an `INCR` for another host. The counter rose by 3, and in some runs the call reported success.

**The cause.** Until it had the directory, the host said `CLUSTERDOWN`. At that word redis-py sends its whole pipeline again, to every host. That was known, and mended for a group without a leader, but not here.

**The fix.** One function now chooses the word in both places (`unavailable` in `kv/request.go`). A read or write gets `CLUSTERDOWN` only if it is tagged, and otherwise `TRYAGAIN` with the same reason.

**The test.** `TestAHostThatKnowsNoGroupsDoesNotSayClusterDownToRedisPy` failed without the fix. One older test [expects the new word](../../testing/changed-checks.md#after-the-testers).

**The cost.** A change of protocol: stock clients see `TRYAGAIN` from a host that is waiting.

**Attack.** Another tester found a second cost. redis-py no longer reads the slots again, so one that was idle through the restart fails each command for that host's slots, for as long as the host waits. node-redis did so before.
*Tried:* to close its connection at the second refusal. That freed it, but a third tester then had its asyncio client count twice, so it is undone (`TestAHostThatKnowsNoGroupsDoesNotBreakRedisPysConnection`).
A redirect would be safe, but the server is told of no other host. An error without effect is the lesser harm: `TestAHostThatKnowsNoGroupsDoesNotKeepRedisPyForEver` is expected to fail.
