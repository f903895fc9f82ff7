# adapter-6: a second move served the first move's state

**Found by** a tester of the clients.

**How it showed.** 100 of 200 payments, after a move, the way back and another move onto the same folders.

**The cause.** `Import` was ignored once there was a replica.

**The fix.** hashicorp/raft needs an election to go on, so a start fails if the old log has a command or snapshot of a later term than the import's. That needs no record, so it holds for stores of 0.1.0.

**The cost.** While `Import` is set, each start opens the old folder, and fails if it is damaged or in use.

**The test.** `TestAMoveIsRefusedIfHashicorpRaftHasTakenCommandsSinceTheLast`.
