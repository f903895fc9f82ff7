# fleet-archive-9: the old fleet acknowledged writes after a promotion

**Found by** the tester of the clients' record.

**How it showed.** Fifteen seconds after a promotion the old fleet acknowledged a write that the new one lacked, although its archiver had seen the fence.

**The cause.** The fence closed only the archive.

**The fix.** The archiver, the promotion, `restore --fence-old` and `afloat fence` make the old hosts refuse every request: see [the design](../../design/fencing-a-fleet.md), which also says what is left.

**The cost.** A mistaken promotion now stops the live fleet, until `afloat fence --undo`. A fenced archive's archiver no longer exits while its hosts are down.

**The test.** `TestAnArchiverThatMeetsTheFenceStopsItsFleetUntilAnOperatorUndoesThat`, and `TestARestoreFencesTheOldFleetOnlyWhenAskedAndNeverItsSuccessor`.
