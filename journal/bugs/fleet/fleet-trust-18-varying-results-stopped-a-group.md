# fleet-trust-18: results that varied by chance stopped a sound group

**Found by** a tester of the kit, and a test that was expected to fail.

**How it showed.** A result that was encoded from a Go map differed on the last old replica. The whole group went into dispute.

**The cause.** A dispute about results withheld every replica, as one about states must.

**The fix.** If the old build's state is not in doubt, only the new build's replicas are withheld, and a rollback goes through.

**The test.** `TestAResultThatDiffersByChanceStopsNoGroup`. It now writes through the old replica, where it read from a new one: that one may be faulty, and so must not answer.

**The cost.** None.
