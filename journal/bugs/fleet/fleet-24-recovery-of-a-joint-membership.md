# fleet-24: a group that lost its majority in a joint change could not be recovered

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A repair was swapping two dead hosts of five when a third died. No leader could be elected, but `group recover` refused, since "a majority is up". Status advised a look at the network.

**The cause.** The operator's side counted four of seven voters, where the old half had two of five. The engine's own check was right.

**The fix.** Reports name the incoming and outgoing voters. The plan of a recovery and the advice to vouch need a majority in each half. Status judges a group without a leader by its latest log, and not by its placement.

**The test.** Both tests in `fleet/joint_recovery_test.go` failed without the fix.

**The cost.** Two more fields in a report, which earlier builds ignore. Status still advises wrongly if all of the group's hosts that answer run one of those.

**Attack.** Another tester left 25 and 1 of 30 groups joint on real processes, and all were recovered. Where the majority had only rebooted, a recovery was refused, and a vouching restored service. It held.
