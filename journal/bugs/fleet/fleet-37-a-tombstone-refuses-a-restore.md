# fleet-37: a host that a group had left refused its restore

**Found by** an independent test of leads from a reading of the code, on real processes.

**How it showed.** The backups were older than one move. Every `group recover` ended with "host 4 has a newer log, or has seen one", though host 4 held no replica.

**The cause.** A tombstone refuses a recovery, since the group may live on hosts of which the survivor has never heard. The fleet knows those hosts, but could not say so.

**The fix.** `RecoverAs` takes the members that are known to have left. The command names those that the directory no longer places the group on, since its plan has accounted for every host that is placed.
A replica on such a host still counts. To disregard every tombstone was rejected: for an unlisted group, or without the fleet, it is the only guard.

**The test.** `TestAHostThatAGroupHasLeftDoesNotRefuseItsRestore` failed without the fix.

**The cost.** None. The order has them in a field that 93481c62 does not use there.

**What is left.** For a group that the directory does not list, that host must still be stopped meanwhile, as the refusal says.
