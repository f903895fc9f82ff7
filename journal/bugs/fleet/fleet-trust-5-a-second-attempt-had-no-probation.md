# fleet-trust-5: a second attempt from 0.0.6 had no probation

**Found by** a tester of rollouts, on real processes.

**How it showed.** A faulty build had passed on an idle fleet, which then returned to 0.0.6. In the next rollout the canary led during its soak.

**The cause.** The stored pass named only the build, and 0.0.6 leaves the note alone.

**The fix.** The note names the store's start, which every release rewrites.

**The test.** `TestAnyStartInBetweenVoidsAPass`. The finder's script passes.

**The cost.** See [the design](../../design/trust.md#cost).
