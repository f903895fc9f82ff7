# Every wrapped write failed under go-redis's full-duplex AutoPipeline

**Found by** the testers of the clients and of the contracts with other programs, on real processes.

**How it showed.** On a healthy cluster every write got `ErrUnknown`, and the race detector reported a race on its arguments.

**The cause.** In that mode go-redis queues a command before it calls the hooks, so a hook can neither mark nor stop it, and is not told of the mode.

**The fix.** go-redis keeps the first AutoPipeliner of each kind that is asked for. So `Wrap` creates both, without full duplex. One that is created anew, after a `Close` or on a copy from `WithTimeout`, is out of the wrapper's reach.

**The cost.** Each wrapped client has idle goroutines until it is closed: two, or two for each shard of a cluster client's pipeliner. Options passed to `AutoPipelineWithOptions` are ignored in favour of the client's.

**The test.** `TestAWrappedGoRedisServesThroughAnAutoPipelineThatAsksForFullDuplex`.
