# driver-38: `rollout restart` restarted nothing, and reported success

**Found by** an independent test of upgrades, on real processes.

**How it showed.** A restart was paused and given up, and a whole rollout followed. A password was then changed, and `rollout restart` said that the hosts were restarted. None was, and the old password worked.

**The cause.** A restart went on with a record of any age, by which every host that had a new boot was done.

**The fix** (`fleet/rolling_restart.go`). `forward` and `back` drop the record. A record with no host left is not gone on with. A run that does go on says how many hosts it left out, and names `--afresh`.

**The test.** `TestARestartThatWasGivenUpDoesNotStandForALaterOne` failed without the fix. The finder's script passes.

**The cost.** If a driver dies between its last host and closing the record, the rerun restarts every host again.
