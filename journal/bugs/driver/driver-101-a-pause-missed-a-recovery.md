# driver-101: a pause did not stop a recovery or a retirement

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `rollout pause` succeeded while `group recover` was still planning beside frozen hosts. The recovery went on for 22 s, and gave up ten acknowledged writes. `repair --dead` likewise retired a host.
A recovery that held the claim obeyed a pause only after it had recorded itself.

**The cause.** [driver-70](driver-70-a-pause-did-not-stop-a-commit.md) and [driver-90](driver-90-a-pause-before-the-claim.md) had been mended for rollouts alone.

**The fix.** Every command and plan notes the claim first. A driver asks for a pause just before it records a recovery or retires a host. A pause takes the claim from any silent driver that restarts no hosts.

**The tests.** `TestAPauseStopsARecoveryOrARepairUntilItsPointOfNoReturn`, and the finder's two scripts, which failed without the fix.

**The cost.** One more read of the directory in each command. While the directory is down, that makes the plan of another group's recovery some seconds slower.

**What is left.** The recovery of the directory cannot be paused, since a pause needs the directory and fails without it. Whether a pause came during a command's slow first look is judged by the operators' clocks.
