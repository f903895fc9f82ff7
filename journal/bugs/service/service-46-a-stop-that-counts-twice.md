# service-46: a door that stopped in good order had writes count twice

**Found by** an independent test of clients and doors, on real processes.

**How it showed.** ioredis sends again whatever has no reply. With an event loop that was busy for 250 ms at a time, 22 of 248 `INCR`s ran twice in a few planned restarts. One that waited for a quorum throughout a stop returned 2. `local stop --door` doubled some too.

**The cause.** A door closed 100 ms after its last reply, so the client's next write was reset, and Node dropped the unread replies. A Node client's write may take 15 s, but a stop has 13 s, and then cut the connection. `afloat local` killed its doors.

**The fix.** A stop waits for such a client to close, which it does once it has read to the end. It cannot wait for all clients, since a pool's idle connection never closes. When its time runs out, it ends the writes under way with `UNKNOWN` before it cuts.
`afloat local` sends SIGTERM first. ioredis up to 5.3 gives no name, and is known by the `INFO` that it begins with.

**The tests.** `kv/door_stop_test.go`, and `TestStoppingALocalDoorLetsItAnswer`.

**The cost.** A frozen Node client holds a stop up for 12 s. `local down` can take 13 s longer if writes are under way.
