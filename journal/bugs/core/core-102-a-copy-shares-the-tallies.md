# core-102: a copy beside its original could stop that as restored memory (known-66)

**Found by** an independent test, once, after a host's mark was deleted.

**The cause,** by reading. The mark's lock no longer kept the copy out. It then loaded the original's tallies, and so had its lineage. Peers returned the copy's echoes to the original, which had not read that much.

**The fix.** A start that finds no mark drops the tallies, as a reboot would. Its replicas are unproven already, which is all that the tallies could bring about. Under `TrustDisk` or with an anchor they are not, so the tallies stay, and so does this bug.

**The test.** `TestAStartWithoutItsMarkDoesNotTakeOverTheTallies` failed without the fix. The first sighting was not repeated on real processes.

**The cost.** None.
