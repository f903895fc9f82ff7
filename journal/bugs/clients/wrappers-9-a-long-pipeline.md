# A long pipeline of go-redis ended as unknown on a healthy fleet

**Found by** the rig of promises, and again by a tester of the clients' record.

**How it showed.** Below level 3, all 30,000 adds of one pipeline ended as unknown after 5 s.

**The cause.** go-redis sets one deadline for all of a pipeline's replies, while a proxy promises only to answer each command within 4 s of its turn.

**The fix.** The wrapper's connection renews its deadline at each read or write after the first. Sending the pipeline in pieces would have needed a guess at their size, and each piece could go by another proxy. With `ContextTimeoutEnabled` nothing is renewed, since the deadline may be the caller's.

**The cost.** A lock and a look at the clock for each deadline. A server that keeps trickling replies can hold a call for longer than `ReadTimeout`.

**The test.** `TestALongPipelineOfGoRedisGetsNoError` and `TestATimeoutLimitsEachSilence`. The first used to imitate go-redis's deadline on a bare socket, which no change of the wrapper could pass. It now runs the wrapped library, with the same load.
