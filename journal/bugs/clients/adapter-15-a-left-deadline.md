# adapter-15: connections broke every ten seconds

**Found by** a tester of the adapter.

**How it showed.** Three healthy servers made 67 connections in 65 s.

**The cause.** The stream layer's deadline was never cleared.

**The fix.** It is cleared after `Dial` and `Accept`.

**The cost.** None.

**The test.** `TestADeadlineThatTheStreamLayerLeavesHasNoEffect`.
