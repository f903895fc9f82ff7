# speed-3: a caught build's snapshots outlived it

**Who found it.** A tester of the fixes, with the script `fixes2/1`.

**How it showed.** All hosts started on a build that had been caught, and rightly waited. With the former program back, status was healthy, and 20 of 20 deleted keys had returned.

**The cause.** While it waited, the caught build ran the log again, and stored snapshots of its wrong state. The former program had no trusted peer to refill from, and served those.
A replica on probation put its snapshots off only below protocol level 3.

**The fix.** That condition is deleted, so the former program finds its own snapshot and the log at any level.

**The cost.** In a long probation a log grows to 32 times its usual length.

**What is left.** The caught build's state stays if it is in a state machine's own files, or if a filling disk, a very long log or an operator has made it take a snapshot.

**The test.** `TestAReplicaOnProbationKeepsItsSnapshotAtTheNewestLevel`, and the script.
