# service-119: a pipeline of redis-py's cluster client counted twice after any reset

**Found by** an independent test of stock clients, on real processes.

**The causes.** `ClusterPipeline` of 4.3.4 sends the commands again one by one, and none has the pipeline's head. And for a client without a name, a reset did not count if its replies were written but not acknowledged.

**The fix** (`kv/internal/front/members.go`). Each write of such a lost pipeline is named, and refused once if it comes alone. A reset counts for any client if a reply has gone unacknowledged for 250 ms.
Without that wait, a library that ends each connection with a reset would be refused for an acknowledgement that its kernel had only delayed.

**The tests.** `TestAPipelineThatComesAgainCommandByCommandIsNotRun`, `TestAResetCountsForAnyClientIfItsRepliesHaveLongGoneUnacknowledged`.

**The cost.** If the pipeline does not come again, and another such client on its machine sends its first write alone within 20 s, then as many equal writes as it had can get `UNKNOWN`.
A first version named all writes of the last 10 s, in any order. An independent attack killed one job, and had 2,788 writes of its neighbour refused (`TestTheWritesOfAKilledJobsPipelineAreNotRefusedToItsNeighbours`).
In a second, a large first write was refused by its own head, and so never made the others count.

**What is left.** Only 8,192 writes are named, which has an expected failure. If a pipeline stalls between two commands until its head is answered, only the rest is.
