# fleet-41: a host cannot change its addresses, not even in a restore

Open, and not attempted.

**Found by** an independent test of the operator's tools, on real processes.

**How it shows.** Backups are imported on machines with other addresses. The recovery of the directory brings the old ones back, and the command can then reach no host. A single host that returns at another address stays down.

**The cause.** The directory decides where a host is, and has no op that changes that. A new op needs a new level of the directory.

**The tests.** `TestAFleetIsRestoredAtOtherAddresses` and `TestAHostReturnsAtAnotherAddress` are expected to fail.
