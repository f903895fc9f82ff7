# fleet-120: a group in dispute could block the rollback that ends the dispute

**How it showed.** `TestHostsThatHaveRunTheNewBuildNeverOutvoteTheOneThatHasNot` failed in one run of twenty, with more threads than cores: "1 groups have no follower fit to take over". No answer was wrong.

**Cause.** The product. A dispute puts every replica of its group on probation, so none can succeed the leader. A drain waited for that leader all the same, and `rollout back` could not restart its host.
The test mostly passed because its leader was on the one host that did not have to go back. When that host got its order first, it handed over to one that had to.

**Fix.** A drain does not wait for a leader on probation that has no transfer under way. That leader serves nobody, so stopping it costs no client anything. It is the rule for a stopped replica, with one more case.

**Test.** `TestADrainDoesNotWaitForAGroupThatIsWhollyOnProbation`, which fails without the fix. The fleet's test is unchanged, and passed 240 times on the same busy cores.
