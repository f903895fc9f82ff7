# flakes-57: a new door could ask the same silent host in each of its tries

**Found by** repeating each test of the short tier up to 300 times, with 32 threads on busy cores. `TestADoorThatHasReachedNoHostIsNotNamedAsMaster` failed within 73 runs.

**How it showed.** A sound door answered `CLUSTERDOWN the door has not reached the hosts`, beside two sound hosts.

**The cause.** Each try to fetch the topology began at a random host, and lasts as long as the patience for one. With one silent host of three, four tries in a row fail once in 81 times.

**The fix.** A try goes on with the host after the one at which the last gave up. The test is unchanged.

**What is left.** The same search saw `TestNothingRunsBehindAFailureWhoseKeysAreUnknown` fail once in 300 runs at ce4cc002: an `INCR` ran behind a failure. That is [service-112](../service/service-112-behind-a-wrong-tag.md).
