# fleet-100: a host that was restored into a new cluster took over the retirements of the former one

**Found by** a reading of the code for a start.

**How it showed.** Host 3 was retired after the backups were taken. The fleet was restored as a new cluster while one host of the former still ran. Host 3 refused to start, for good, and the others banned it.

**The cause.** A host asks around before it opens its store, and knew its cluster only from its cached copy of the directory. An imported store has none. It took the record of recoveries in the same way.

**The fix.** The host first reads its cluster from `STORE`, or from `Config.ClusterID`, and names it in those requests. Hosts of another cluster refuse them.

**The test.** `TestARestoredHostTakesNoRetirementFromItsFormerCluster` failed without the fix.

**The cost.** One more function in the API, `StoreCluster`.
