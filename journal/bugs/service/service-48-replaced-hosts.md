# service-48: a door never heard of replacement hosts

**Found by** an independent test of clients and doors, on real processes.

**How it showed.** Two hosts of three were replaced, and the third was killed. `afloat door` served nothing from then on, though a quorum remained.

**The cause.** The Go client, which a door uses, fetched the topology only after a failure. By then every address that it knew was dead.

**The fix.** Every 5 s it asks one host for `CLUSTER HOSTS`, and fetches the topology if they differ. Fetching it on a timer was tried first, but that lists every group: a test of 4,000 idle groups no longer ended.

**The tests.** `TestADoorHearsOfNewHostsBeforeTheOldOnesAreGone`.

**The cost.** One small request for each client every 5 s. With hosts that do not know it, a whole fetch.
