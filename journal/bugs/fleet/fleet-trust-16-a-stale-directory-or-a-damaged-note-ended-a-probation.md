# fleet-trust-16: an old disk, or a damaged note, ended a probation

**Found by** a tester who checked the clients' record with faulty builds, on real processes.

**How it showed.** A faulty canary on a disk from before the rollout led at once. With one bit of the note flipped, a fallback served the faulty state.

**The cause.** A host was trusted unless its cached directory, or its note, said otherwise.

**The fix.** No note means no evidence. A host admits no build while a peer has a newer directory.

**The test.** `TestTheOldBuildRefillsWhatACanaryHasLeftThoughAPeerWasDownAtFirst` loses the note. The finder's two scripts pass.

**The cost.** None.
