# fleet-answers-1: a controller of 0.0.6 stranded its hosts

**Who found it.** A tester of probation (`trust/8`).

**How it showed.** `rollout forward` of 0.0.6 left two hosts of three on probation, and could not drain the third, which was then the only one that might lead.

**The cause.** That controller records its rollout as later ones do, so the hosts waited for a comparison that it never makes. Nothing in its claim or its requests names its version.

**The fix.** Its behaviour gives it away: no later controller drains a voter whose peers are all on probation. A host that sees that in the claim becomes its own canary. The drain waits for a follower that may lead, and so for the outcome.
A faulty build is still caught, and the rollout then halts as before.

**What is left.** With certificates, hosts of 0.0.6 give checksums only to operators. The new hosts could only pass uncompared, so they stay on probation until a newer controller runs.

**The tests.** `TestHostsThatAControllerLeavesOnProbationAreTheirOwnCanaries`, and the script.
