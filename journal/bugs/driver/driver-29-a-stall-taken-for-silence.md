# driver-29: a client that stalled took a live driver for dead

**How it showed.** `TestAPauseThatIsNotHeededEndsAndNamesTheDriver` failed once on busy cores: `PauseRollout` reported success while the driver was still at work.

**The cause.** A client watches the claim for a lease, and calls its driver dead if it sees no beats. The lease ran on while the client's own request was held up, as by an election in the directory,
and the answer that came after the lease was not even read. So `rollout pause` could say that a driver had stopped, and a second driver could take over from a live one. The latter is safe, but halts the first.
The failed run left no trace, so this is the cause that the code admits, and not one that was seen.

**The fix.** Every answer is read, and one look counts for a quarter of the lease at most.

**The test.** `TestALiveDriverIsNotTakenForDeadByAClientWhoseOwnRequestStalled` failed 3 runs of 3 without the fix, and passes with it.

**The cost.** Where each look at the directory takes over half a second, a killed driver is succeeded after four looks, and not after 2 s.
A driver that is itself silent for a lease is still taken for dead. It sees the pause at its next beat.
