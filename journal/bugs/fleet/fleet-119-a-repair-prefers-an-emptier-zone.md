# fleet-119: a repair left the replica that a cut-off recovery had meant to refill

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** A group with two of five replicas in one zone was restored, and `group recover` was interrupted while it refilled. `repair` gave the last replica to a spare in another zone.
The host that had held it kept its stopped replica, and status warned of two histories from then on. Nothing was lost.

**The cause.** [fleet-63](fleet-63-a-repair-passes-over-what-a-recovery-left.md) prefers a host with such a replica only within a zone.

**It is open.** To prefer it across zones would let any old replica that was given up worsen a placement. The better fix is for the repair to set the replica aside, and was not begun. Status names the ways on: add, retire or empty that host.

**The test.** `TestARepairRefillsTheReplicaThatARecoveryLeftThoughASpareIsInAnEmptierZone` is expected to fail.
