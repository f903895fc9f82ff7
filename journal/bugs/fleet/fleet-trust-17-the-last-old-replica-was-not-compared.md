# fleet-trust-17: the last old replica was restarted uncompared

**Found by** two testers, of rollouts and of faulty builds, on real processes.

**How it showed.** A rare command went wrong on the upgraded hosts. The last old replica ran it again on the new build, agreed, and `forward` succeeded.

**The cause.** A host was compared only after its restart.

**The fix.** A group is compared before its last old replica is restarted, and before the last but one if the new build has served since an earlier run.

**The test.** `TestOldReplicasAreComparedBeforeTheLastTwoAreRestarted`.

**The cost.** One more hash of every replica in a rollout, and two in one that is resumed with two old replicas left.
