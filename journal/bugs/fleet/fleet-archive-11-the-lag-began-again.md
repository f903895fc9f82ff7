# fleet-archive-11: a restarted archiver reported its lag from 0

**Found by** a tester of the operator's tools.

**How it showed.** The newest restorable cut was 90 s old, and the lag was 25 s.

**The cause.** The lag counted from the archiver's start.

**The fix.** It counts from the archive's last restorable cut, or else from its first.

**The cost.** A few reads at the start.

**The test.** `TestAGroupThatStopsOrHangsIsLeftBehindAndARestartKeepsTheLag`.
