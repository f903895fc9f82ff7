# fleet-answers-2: automatic repair brought a build on trial to more groups

**Who found it.** `TestHostsThatJoinInTheMiddleOfARolloutAreGivenTheirShareAndRolled`, in the full suite. A second reader of the fix, a model, found the same mistake in the spreading of groups over zones.

**How it showed.** A rollout had stopped after its canary. An empty host joined on the new build, and got its share of replicas unasked. If it was in a new zone, it got a replica of every group, also after the first fix (1653db38).

**The cause.** In 0.1.0 such a host stayed on probation, and automatic repair gives nothing to a host on probation. Now it admits its build on the canary's word, and no other rule held it back.

**The fix.** `Directory.allowsShare` refuses an empty host whose build the open rollout tries out, for both kinds of move. Such a host still replaces a dead one, since its build has passed, and a missing replica is the greater risk.

**The cost.** Until the rollout ends, the host stays empty, and groups stay in fewer zones. `afloat rebalance` still moves replicas there.

**The test.** `TestAnEmptyHostOnABuildThatIsTriedOutGetsReplicasOnlyAfterTheRollout`. Both of its cases fail before 1653db38, and the second fails with it.

**The changed check.** That commit also let the end-to-end tests' `readOn` repeat a read for as long as the host answered `MOVED`. That was weaker: a replica that redirected for any other reason, such as a late start, passed in all seven tests that use it.
It now repeats a read only if the replica was on probation just before it, where `MOVED` is the promised answer. Any other `MOVED` fails at once, as in 0.1.0, and so does any wrong value.
