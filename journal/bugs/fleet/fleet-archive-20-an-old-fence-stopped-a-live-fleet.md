# fleet-archive-20: a fence of 0.1.0 stopped a live fleet

**Found by** a tester who attacked the fence.

**How it showed.** An archiver was started on an archive that 0.1.0 had fenced long before, and the fleet stopped serving.

**The cause.** Every fence counted as an order to stop the fleet, though one of 0.1.0 never was.

**The fix.** New fences say that they are, and only those count.

**The cost.** A promotion by 0.1.0 stops no fleet.

**The test.** `TestAFenceOfVersion010EndsTheArchiverAndNotItsFleet`.
