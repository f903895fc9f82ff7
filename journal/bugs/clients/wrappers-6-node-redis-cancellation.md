# The wrapper of node-redis dropped timeouts, and the order behind an abort

**Found by** the tester of the contracts with other programs, on real processes.

**How it showed.** A write with `timeout: 1000, rejectInFlight: true` still waited after 15 s. If a queued write was aborted, the next write to its slot ran.

**The cause.** The wrapper erased the timeout, and passed the signal on. The proxy cannot close a slot for a command that it never sees. An argument of the wrong type had the same effect, and `asap` reordered commands.

**The fix.** The library gets no timeout, signal or `asap`, so a command that it has taken keeps its place. The wrapper watches both itself. Behind a command that the library will refuse, the wrapper holds back later ones, and refuses those of its slot.

**The cost.** A signal that fires just after the call no longer stops the command. Its caller gets the reply, or `Unknown` under `rejectInFlight`.

**The test.** `TestAWrappedNodeRedisKeepsItsTimeoutsAndRunsNothingBehindACancelledCommand`.
