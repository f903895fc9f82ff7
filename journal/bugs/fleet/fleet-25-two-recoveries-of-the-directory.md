# fleet-25: a host that missed two recoveries of the directory never took it again

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** After a third restore of a fleet from its backups, a host that had been down for a second kept an old directory for good. Status was healthy, but a rollout halted. It would not have heard of later moves, retirements or recoveries.

**The cause.** An incarnation shows only the one that it was made from, and a copy replaced another only by that.

**The fix.** The directory records its own recoveries too. A copy now also replaces one that its record has given up (`Directory.replaces`), and must pass the same check for retired hosts.

**The test.** `TestAHostThatHasMissedTwoRecoveriesOfTheDirectoryTakesItAgain` failed without the fix.

**The cost.** None.

**Attack.** Another tester restored a real fleet four times, and kept a host down or frozen across three recoveries. It held.
