# driver-63: one host's cut links made `rollout back` pass over the others

**Found by** an independent test of the operator's tools. [The fix of driver-62](driver-62-safe-to-stop-allowed-an-outage.md) had caused it.

**How it showed.** Of five replicas, host 1 could not reach 3, 4 and 5. The other four reached each other, yet none of them was taken back.

**The cause.** The check demanded that each remaining voter reach a majority, since any may have the newest log. But three of five that reach each other elect one of themselves, whatever log a fourth has.

**The fix.** Voters that reach no majority are struck off, one by one, and the check passes if some are left. The one of those with the newest log can be elected. If none is left, logs that are the newer the earlier their voter was struck off elect nobody. So the condition is exact.

**The test.** Three more cases of `TestAHostIsSparedOnlyIfTheRemainingVotersCanCommit`. The finder's script passes.
