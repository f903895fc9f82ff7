# money-17: keys that had moved depended on their first group for ever

**Who found it.** A tester of the kit.

**How it showed.** Group 1 had given slots to group 3, and the hosts had since restarted. When group 1 lost its quorum, payments to group 3 waited, and a new client could not read group 3's keys.

**The cause.** Each process starts with the founding map, and learned of a move only from a refusal by the slot's earlier group.

**The fix.** When a group stays silent, the client or the courier peeks at all groups for their moves. The first fix stopped at an answer from the silent group's own replica, and a tester showed that this may have missed the move. Requests that were routed by an older map are then given up and sent again under their ids.
Keeping the moves in the directory was not tried, since 0.0.6 drops new fields of it, and a move would then need the directory.

**The cost.** Such a key waits 3 s for a client, and 10 s for a message, once in each process. During an outage, each process that waits reads every group twice a minute. Each entry and each query takes a timer and a context.

**The test.** `TestAKeyThatHasMovedDoesNotNeedItsEarlierGroup`.
