# fleet-trust-8: host end-probation always panicked

**Found by** a tester who checked the clients' record under faults, on real processes.

**How it showed.** The remedy that status names ended in a nil pointer dereference.

**The cause.** It surveyed before its client had a directory. The one test used a client that had one.

**The fix.** It finds its host as every other command does.

**The test.** `TestAGroupWaitsForAStateOnProbationUntilItsOperatorTrustsThat` now uses a new client. The finder's script passes.

**The cost.** None.
