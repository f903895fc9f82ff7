# fleet-27: the recovery of a group of one voter could not be finished

**Found by** an independent tester who attacked [core-62](../core/core-62-an-unrecorded-survivor.md)'s fix, on real processes.

**How it showed.** A directory of one voter was restored, and `group recover` was cut off after its rebuild. Run again, it said that the directory needed no recovery. Every other command said that its recovery was unfinished.

**The cause.** A run that was cut off was known by the group's placement on other hosts too, and this one had none.

**The fix.** It is also known by an incarnation that the record lacks.

**The test.** `TestTheRecoveryOfAGroupOfOneVoterIsFinishedAfterItWasCutOff` failed in both cases without the fix.

**The cost.** None.

**Attack.** Another tester ran the first case and the runbooks again on real processes. It held.
