# fleet-archive-10: a group that had stopped or hung spoiled the archive of all

**Found by** a tester of the operator's tools.

**How it showed.** After a handler's panic the archiver stored no further cut. After a handler hung, every cut was called restorable, and its restore never ended.

**The cause.** A stopped replica votes, so its group was not left behind, but it gives no log. And the archive took committed entries that no replica had applied.

**The fix.** A host gives entries only once it has applied them. A group without a replica that serves is left behind, like one without a quorum. Holding it at its last applied entry would keep the cut restorable, but is sound only if no replica has applied more, which an absent host cannot confirm.

**The cost.** A cut waits for the leader's state machine. Cuts need `--inconsistent` until the group serves again.

**The test.** `TestAGroupThatStopsOrHangsIsLeftBehindAndARestartKeepsTheLag`.
