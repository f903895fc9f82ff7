# After reboots, undoing stale take-ups left groups without a leader (app-6)

**How it showed.** Two hosts of three rebooted, and were taken up stale. After the documented undo all three were up, and some groups waited for a vouching. Nothing was lost.

**The cause** is [core-5's](../core/core-5-stray-store.md). The leader gave the first stale replica a new seat, counting on a voter that had just lost its power. The entry was never committed, and the replica that the undo brought back had no seat.

**The fix** is core-5's too: a Rejoin waits for a quorum that has answered since it became due.

**The test.** Without the fix `TestUndoingTooManyTakeUpsAfterARebootBringsTheGroupBack` finds no leader within its limit. With it the group serves, and has every write.

**The cost** is core-5's.

**Attack.** If the second host loses its power within the round trip of that Rejoin, the group still waits for a vouching, as status says. That is core-5's open case.
