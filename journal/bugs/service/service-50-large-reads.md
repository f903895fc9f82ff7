# service-50: many reads of one large value stopped its group's writes

**Found by** an independent stress test.

**How it showed.** With no fault, 15,000 reads a second of one value of 1 MiB, on direct connections, stopped the group's writes for 5 to 15 s.

**The cause.** A tagged read was charged only for its own few bytes. The group copied the value for each, and applied nothing meanwhile. The server then dropped nearly all of those replies for want of room.

**The fix** (`kv/internal/front/large.go`). A connection remembers which of its reads had large replies, and charges the next such read for its reply before it starts. One that has no room gets `TRYAGAIN` as before, but never reaches the group. The same load now paused writes for 0.12 s.

**What remains.** Reads that a connection sends before it has had the first reply for that key are not bounded so.

**The test.** `TestReadsOfALargeValueThatHaveNoRoomForTheirRepliesDoNotReachTheGroup`.

**The cost.** While a connection has 32 MiB of such reads under way, its other tagged commands get `TRYAGAIN` too, as they did once the replies had come.
