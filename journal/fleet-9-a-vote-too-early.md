# fleet-9: before the commit, a repair could cost a group its majority

**How it showed.** A group of three had lost a host. The new one failed while other groups were being copied, and the group stopped, though the two hosts that had served it were up.

**The cause.** Without joint consensus the new host got its vote as soon as it had caught up, and the dead voter went only after all 32 groups of the batch. Meanwhile the group needed three of four.

**The fix.** At every level the new host stays a learner until the placement is recorded. Then it gets its vote, if it is still healthy, and the old voter is removed by the next order. No pause is heeded between the two.

**The test.** `fleet/heir_dies_in_a_repair_test.go`. Without the fix the group has the voters 1 to 4, and takes no write.

**The cost.** Until its batch is copied, a group has one voter less than it could have.

**What is left.** If the new host fails between those two orders, or the driver is killed there and the host fails before the next run, the group waits for either of its two silent voters. That has a test that is expected to fail.
To remove the dead voter first would close this gap and open another: a group of two voters, which stops at any reboot and cannot outvote an old disk. That was not tried.
