# fleet-trust-15: from the third rollout on, a faulty canary stopped its groups

**Found by** a tester who checked the clients' record with faulty builds, on real processes.

**How it showed.** The canary was taken for the reference, and every group went into dispute.

**The cause.** A host counted as returned from the new build whenever its note named another build, and no commit cleared that.

**The fix.** It counts as returned only if a new build of the open rollout was admitted on it. A commit or the next rollout clears that.

**The test.** `TestAFaultyCanaryOfAThirdRolloutStopsNoGroup`. The finder's two scripts pass.

**The cost.** None.
