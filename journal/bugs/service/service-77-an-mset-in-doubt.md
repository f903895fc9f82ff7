# service-77: a door answered UNKNOWN to an MSET in a planned restart

**Found by** the rig's stage `calm`, with seed 501, which was then taught to excuse it.

**The cause.** Below level 2, the first attempt met a closing connection and the second got `FEATURE`. That speaks of one attempt: the first might still run once the level has risen.

**The fix** (`kv/door_levels.go`). A door sends no client's `MSET` until the group has taken a probe, whose request id can never run. Hosts of earlier builds answer it alike. The rig's exception is gone.

**The tests.** `kv/door_levels_test.go`.

**The cost.** One more commit for a door's first `MSET` in each group.
