# driver-speed-3: a resumed rollout ended an operator's drain

**Found by** the tester of upgrades, as `upgrade/8`.

**How it showed.** During a pause an operator drained a host of the last wave. The resumed rollout undrained it in silence, and restarted its peer.

**The cause.** A controller undrains every host that the last one had claimed, since that may have died after a drain. The claim still listed hosts that were done, and a host did not know who had drained it.

**The fix.** A host remembers that an operator has drained it, and no controller ends that drain. Released hosts cannot, so a host also leaves the claim once it is done.
A released host that is claimed and not done is still undrained. It is restarted before its peers in any case, which ends a drain.

**The tests.** `TestAResumedRolloutLeavesAnOperatorsDrainAlone`.

**The cost.** None.
