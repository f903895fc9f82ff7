# fleet-trust-4: a build that had been caught served again

**Found by** a tester of rollouts, on real processes.

**How it showed.** After a rollback, a new disk or a supervisor's fallback started the faulty build, which led and answered wrongly.

**The cause.** No probation began once a rollout was going back.

**The fix.** A build is on probation unless there is evidence for it, and a host cannot be its own canary on a build that the fleet has left.

**The test.** `TestABuildThatWasCaughtIsNotTrustedWhenItStartsAgain`. The finder's script passes.

**The cost.** See [the design](../../design/trust.md#cost).
