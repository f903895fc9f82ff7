# driver-94: a rollback took moved hosts to a build that cannot start at their addresses

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Status called the way back blocked, but `rollout back` succeeded. At their next restart two hosts of three failed to bind the addresses that they had left, and no group had a leader.

**The cause.** Only status looked for a move.

**The fix.** The plan and the driver pass over such a host, and say why.

**The tests.** The end of `TestTheWayBackTo93481c62IsBlockedWhileAHostIsAtNewAddresses`, and the finder's script.

**The cost.** None.

**Going forward,** only a start shows which build a name stands for. A moved host that comes up as such a build is now returned to its former program, and the rollout halts.
`TestARolloutLeavesNoHostOn93481c62AtNewAddresses` failed without that. A dry run foresees it only with `--to-build`.
