# fleet-104: a recovery of the directory wrote announced addresses into its log

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two hosts had moved when the directory was recovered, and then moved back, as status advised. `rollout back` succeeded, and at its next restart 93481c62 tried to bind the addresses of the move.

**The cause.** The copy for the log dropped the announcements and kept their addresses. A host counts as moved by its first addresses, which the log then no longer had.

**The fix.** That copy gets the first addresses back. A log that an earlier build has written in that way is not corrected.

**The tests.** `TestARecoveryPutsNoAnnouncedAddressIntoTheLog`, and the finder's script, which failed without the fix.

**The cost.** None.
