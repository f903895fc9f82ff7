# check-13: the simulated operator did not vouch where status asked for it

**Found by** the seeds 463 and, with `--anchor`, 417 at ba9a1e0c, and 76016762 at 4e5f285d. Each had a group without a leader for 40 s.

**The cause.** The voters had rebooted, and two other hosts could not answer whether their disks were old ([core-141](../core/core-141-old-disks-outran-their-answers.md)). Those were wiped and in no group, so they joined no cluster, and could not be accepted. In 417 one of the two was dead instead.
The product did as documented: it waited, and status named the hosts and the vouching. The operator vouched only if too few voters counted.

**The fix** is in the simulator (`asksInVain`). The operator also vouches if a replica's status says so, and two of the hosts that it waits for are dead or in no cluster. A wait for any host that could answer still fails the run.

**The test.** `TestAfterABlackoutAVouchingEndsTheWaitForTwoHostsThatCannotAnswer` demands the wait, and then its end. It fails without the fix.
