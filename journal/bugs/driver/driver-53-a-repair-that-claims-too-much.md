# driver-53: `repair` said that every group had its replicas, though another host had died

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A second host died after the plan was made. The repair carried that plan out, and succeeded.

**The cause.** Success meant only that the moves had ended.

**The fix** (`fleet/repair.go`). A repair looks again at its end, and fails if a host with replicas is lost. The plans of `repair` and `rebalance` are also blocked while another driver is at work, as their runs are.

**The tests.** `TestARepairFailsIfAnotherHostWasLostSinceItsPlan`, and two more cases of `TestEveryPlanIsBlockedWhileAnotherDriverLives`, failed without the fix.

**The cost.** One more survey.
