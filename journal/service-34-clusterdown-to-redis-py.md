# service-34: one host's CLUSTERDOWN made redis-py count three times

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A host came back on an empty disk. A pipeline of redis-py had one `GET` for it, and an `INCR` for another host. The counter rose by 3, and in some runs the call reported success.

**The cause.** Until it had the directory, the host said `CLUSTERDOWN`. At that word redis-py sends its whole pipeline again, to every host. That was known, and mended for a group without a leader, but not here.

**The fix.** One function now chooses the word in both places (`unavailable` in `kv/request.go`). A read or write gets `CLUSTERDOWN` only if it is tagged, and otherwise `TRYAGAIN` with the same reason.

**The test.** `TestAHostThatKnowsNoGroupsDoesNotSayClusterDownToRedisPy` failed without the fix. One older test [expects the new word](changed-checks.md#after-the-testers).

**The cost.** A change of protocol: stock clients see `TRYAGAIN` from a host that is waiting.

**Attack.** Another tester found that redis-py then never read the slots again, so its single commands failed for as long as that host waited. Such a host now closes the connection of a client that may be redis-py, at its second lone command.
Nothing has run there, and redis-py sends only that command again. `TestAHostThatKnowsNoGroupsDoesNotKeepRedisPyForEver` failed without that. The cost: another client without a name cannot tell that this command was not applied.
node-redis, and pipelines of redis-py with several commands for that host, get errors from it until they read the slots for another reason, as they did before.
