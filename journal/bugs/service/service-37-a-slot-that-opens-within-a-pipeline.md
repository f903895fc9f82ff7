# service-37: a slot opened between the head and the tail of a go-redis pipeline

**Found by** an independent tester of the clients, on real processes.

**How it showed.** With fixed `ClusterSlots`, and a link that cut pipelines into pieces 5 or 50 ms apart, 17 pipelines ran out of order in one rolling restart. With slots that were read from the fleet, none of 160,000 did.

**The cause.** A slot stays closed for a second after a redirect. Later pipelines were redirected too, and that second ended within one of them. [The mend before](service-15-closed-tls-connections.md) had not covered this.

**The fix.** If a command of go-redis is held back with less than half a second left, the slot stays closed for half a second, and the reply waits as long. The client is silent meanwhile, so the slot opens between two pipelines. A stopping host redirects the tail anyway, and does not wait.

**The test.** `TestTheTailOfAGoRedisPipelineFollowsItsHeadThoughAnEarlierRedirectRunsOut` failed in five runs of five without the fix.

**The cost.** A go-redis connection that goes on using a closed slot has one reply delayed by half a second.

**Attack.** Another tester cut 84,000 real pipelines through transfers and restarts, and none was wrong, against 13 of 31,000 before. The longest took 0.9 s.
