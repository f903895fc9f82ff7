# flakes-16: a test damaged a host that no longer led

**How it showed.** `TestALeaderRepairsWhatAFollowerNeedsFromIt` waited in vain for damage to be found, under the race detector on starved cores. All three hosts were healthy, and host 2 led.

**Cause.** The test. It makes host 1 the leader, stops host 3, writes, and damages host 1. Host 2 had taken over in between, as it may from a slow leader. So host 3 was filled from host 2, and nobody read the damage.

**Fix.** Host 1 is made the leader again just before the damage. The damage and the demands are the same, also that the repair costs no election.

**Test.** With a transfer to host 2 planted after the write, both cases of the old form fail in that way, and those of the new one pass. **Cost.** None.
