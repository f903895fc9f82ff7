# fleet-121: a voter on its way out passed for the application's learner

**How it showed.** `TestARebalanceThatIsKilledGoesOnToTheSameAim` failed in 12 of 64 runs on the real clock and busy cores: the rebalance succeeded, and a group kept a fourth member, as a learner. Nothing was lost.

**Cause.** The product. A voter that is removed alone becomes a learner first, and a second entry removes it. A driver that was killed between the two left a learner that no claim recorded, and [such a learner is never touched](../../design/whose-learner.md).

**Fix.** A move records its leavers together with the learners that it adds, in the same write, and keeps the record until they are gone. Its last step also drops a recorded learner, since a change of leader can cut a removal off too.

**The cost.** A move that only removes makes one more write to the directory. A forced recovery in the middle of a move treats a leaver as it does the move's other learners.

**Test.** `TestAVoterWhoseRemovalWasCutOffIsNotTakenForTheApplicationsLearner`, which fails without the fix. The rebalance's test is unchanged, and passed 60 times on the same cores.
