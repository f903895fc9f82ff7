# flakes-15: a test of failover took keepalives for heartbeats

**How it showed.** `TestAFailoverDoesNotWaitForConnecting` failed in one of three runs of the root package under the race detector. The new leader lacked connections, and the test had forbidden any more dials.

**Cause.** The test. It closes the followers' connections, and meant to give them four election timeouts to dial again, by counting 12 heartbeats. But it counted all messages, and
a data lane that was lately used carries ten keepalives in each timeout. So it waited 0.9 timeouts and for one dial, while each host looks after its connections once in a timeout.

**Fix.** It waits until each pair of followers has dialled twice, and fails if that takes the messages of four timeouts. The cut, the ban on dials and the 15 s for a write are the same.

**Test.** With the hosts' starts spread at random over a second, the old form failed 2 of 100 runs, and the new one none. The new one fails if `KeepConnected` is not called, or opens only one lane. **Cost.** None.
