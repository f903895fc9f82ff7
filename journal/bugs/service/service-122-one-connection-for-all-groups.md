# service-122: a group without a quorum took its connection's room from healthy ones

**Found by** an independent check of clients' records, on real processes.

**How it showed.** Sixty clients of a door went on writing 1 MB to a group without a quorum. A healthy group that its survivor led then had commands wait 4 s, and fail.

**The cause.** A door has one connection to each host, which refused every tagged command once it held 32 MiB.

**The fix** (`hasRoomForTagged` in `kv/internal/front/queue.go`). Beyond that, a group may take a quarter of what is left of the connection's 64 MiB. To halve every group's share was not built, since one busy group would lose by it.

**The test.** `TestAGroupThatAnswersNothingLeavesRoomForOthersOnItsConnection`.

**What is left.** About ten such groups on one host, each under large requests, use up that room too.
