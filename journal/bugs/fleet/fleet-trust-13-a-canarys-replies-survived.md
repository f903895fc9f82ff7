# fleet-trust-13: a canary's wrong replies survived, and answered retries

**Found by** a tester who checked the clients' record with faulty builds, on real processes.

**How it showed.** A canary stored right sums and wrong replies. After a fix, a fallback or a rollback, retries got those replies, under a healthy status.

**The cause.** The table of replies is in the snapshot, but in no checksum. A restart empties the trail of results that would have shown it.

**The fix.** The replicas of a build that leaves without having been admitted are refilled, not compared. Hashing the table instead would cover nothing while the old build is 0.1.0 or 0.0.6.

**The test.** `TestNoRetryGetsAReplyOfABuildThatNeverPassed`. The finder's script passes.

**The cost.** Taking back a canary that is still on probation copies its whole state from its peers.
