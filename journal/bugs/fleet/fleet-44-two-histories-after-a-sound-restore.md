# fleet-44: for five seconds after a sound restore, status reported two histories

**Found by** an independent attack on the fix of [fleet-30](fleet-30-a-rerun-undoes-later-writes.md), on real processes. It was never released.

**How it showed.** The documented restore ended unhealthy, with the advice to move sound hosts' folders away.

**The cause.** A survivor lists the old peers that it hears before the record, for the plan's sake. They stayed on that list after they were refilled.

**The fix.** What it heard before the record counts only until then.

**The test.** `TestASurvivorReportsNoOtherHistoryForWhatItHeardBeforeTheRecord` failed without the fix. The fix costs nothing.
