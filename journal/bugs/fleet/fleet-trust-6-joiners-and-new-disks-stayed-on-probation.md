# fleet-trust-6: new hosts and new disks stayed on probation, until groups stopped

**Found by** a tester who checked the clients' record under faults, on real processes.

**How it showed.** Hosts that joined, or got new disks, during a rollout were left on probation. A group then had one voter that could lead, and stopped with it.

**The cause.** Only a controller ended a probation, and only the host's own store remembered that. Placement did not count it.

**The fix.** A host admits a build that another host has admitted, and compares its own replicas. No move leaves a group one trusted voter.

**The test.** `TestNewDisksAndNewHostsAreTrustedOnABuildThatHasPassed`, `TestNoMoveLeavesAGroupOneTrustedVoter`, `TestAHostAfterTheCanaryEndsItsOwnProbationIfTheControllerDies`. The finder's two scripts pass.

**The cost.** See [the design](../../design/trust.md#cost).
