# flakes-124: a test took a status for the view of one instant

**How it showed.** `TestAReplicaThatRotsOutsideARolloutStopsAnsweringUntilItIsRefilled` panicked once, on the real clock and busy cores, with index -1: status named the difference, and no host had a diverged replica.

**Cause.** The test, by reading; it was not repeated. Status asks each host by itself, and the host that finds a difference need not be the one whose replica is wrong. So the finder's report can be later than the other's. A host also notes its finding just before it sets its own replica aside.

**Fix.** The test waits for a status that has both. It demands the same of that status as before, and the wrong replica must still refuse a read.
