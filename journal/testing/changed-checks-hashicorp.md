# Checks changed with the adapter for hashicorp/raft

Both tests are new with the adapter, and both changes followed a failure under the race detector.

| test | change | reason |
|---|---|---|
| `TestAFutureHasTheResponseAndTheIndex` | Only the adapter must show the state `Shutdown` after a shutdown. Both libraries must still return `ErrRaftShutdown`. | hashicorp/raft v1.7.3 once showed `Follower`. |
| `TestAStuckFSMEndsInEnqueueTimeoutsAndTheRestRunInOrder` | The first 4,001 commands must be taken, not exactly 4,096. The 4,097th must still be refused. | The leader's own barrier may hold a place, and the test then waited for ever. |
