# library-40: one bit made an open book of the ledger go back by a batch

**Found by** an independent test of the library and of storage, on real processes.

**How it showed.** A bit turned in the newer of bbolt's two head pages, on one host of three. That host answered linearizable reads with 120 transfers of 121.
Its backup succeeded without the last one, and a replica that was filled from it lacked that transfer for good, with status healthy.

**The cause.** bbolt chooses its head page at every `Begin`, and silently takes the older if the newer fails its checksum. That tree is sound, so the ledger's checksums passed.
A closed file that goes back is found by its stamp. Nothing looked at an open one.

**The fix.** The book remembers the id of its last commit. A transaction that sees an earlier one reports `ErrStateDamaged`, and the replica is refilled.

**The test.** `TestAnOpenBookWithOneHarmedHeadPageDoesNotGoBack` failed without the fix.

**Elsewhere.** The bolt backend keeps one transaction open at all times, and begins the next straight after each commit, so it does not choose a head page while it is idle.
