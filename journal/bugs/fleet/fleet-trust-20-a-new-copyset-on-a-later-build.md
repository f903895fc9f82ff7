# fleet-trust-20: a new copyset on a later build got no replicas, or admitted itself

**Found by** a tester of the new rules of trust, on real processes.

**How it showed.** `rebalance` was refused for ever. `grow` founded a group on those hosts alone, and their faulty build then led.

**The cause.** An empty host cannot be a canary, and the last resort did not ask whether there was a state to save.

**The fix.** A move waits for its learners to pass. New groups go to trusted hosts. The last resort needs a store that was taken over.

**The test.** `TestACopysetThatJoinsOnALaterBuildGetsItsShareOnceItHasMatched`, `TestACopysetThatJoinsOnAFaultyBuildIsLeftNoGroup`, and the scripts `trust/5` and `trust/6`.

**The cost.** The first batch of such a move takes two seconds longer.
