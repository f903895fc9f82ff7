# library-20: files of a level whose code was deleted were used all the same

**Found by** an independent tester of the core, on real processes.

**How it showed.** An application with its own files skipped a step of [deleting old code](../../../docs/building/shipping-an-upgrade.md#deleting-old-code). Its new build answered 500 cents for 50,000, and in another run one replica differed from its peers for good. The same machine in memory stopped, as is promised.

**The cause.** `Kind.MinLevel` was checked only for the snapshots and commands that a machine is given. One that has its own files is given none.

**The fix.** Where the files stand in for the snapshot, the replica stops unless their stamp or that snapshot has `MinLevel`.

**The test.** `TestFilesOfALevelWhoseCodeIsDeletedStopTheirReplica` got an answer in both cases without the fix.

**The cost.** Files that had nothing to convert also stop their replica, if no snapshot was taken after the raise. The guide's second step takes one.

**Attack.** Another tester ran the first case again, and then followed the guide in 20 groups, with kills, a wiped host and a machine that has nothing to convert. No replica stopped wrongly.
