# fleet-31: a recovery gave up a silent learner that had the newest log, and never named it

**Found by** an independent test of leads from a reading of the code, on real processes.

**How it showed.** A move was cut off, and left host 7 a learner. It had 20 writes that host 6 lacked, and was down for a moment. `group recover --dead 4,5` rebuilt the group from host 6, and said that it gave up hosts 4 and 5.

**The cause.** The plan asked only for the placed hosts and the survivor's voters.

**The fix.** It also asks for the survivor's learners, and for those that the claim has on record, of which a lagging survivor may not have heard. It fetches the replica of each member that answers, whether or not a report shows it.
A move's learner that answers is refilled while the group has room for it. Any other replica that answers is named as left out, since the fleet gives an application's learner no vote.

**The tests.** `TestARecoveryAsksForASilentLearner` and `TestARecoveryRefillsTheLearnerOfAMoveThatWasCutOff` failed without the fix.

**The cost.** `--dead` must name dead learners too. No format changes.

**What is left.** A learner that the application added while the survivor was down is in no log that answers, and in no record.
