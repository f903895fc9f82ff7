# driver-73: no comparison looked at learners

**Found by** an independent test of the core, on real processes.

**How it showed.** A faulty canary held an application's learner, which then answered linearizable reads wrongly. `group checksum` and the commit passed.

**The cause.** Only voters were asked for checksums.

**The fix.** Every member is asked.

**The test.** `TestALearnerThatDiffersIsFoundAndStopsTheCommit`. The finder's script passes.

**The cost.** A learner that is down or still copying fails `group checksum`, and holds up a commit, until it has caught up or is removed.

**What is left.** Nothing known.
