# driver-33: status calls the way back open though the old program is gone

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** The old program was deleted from a host after a rollout, or its supervisor was killed. Status said that the way back was open, and `rollout back` then halted there, and said why. Nothing is lost.

**The cause.** A host reports the releases that its supervisor named when it started, and nothing looks again.

**Open.** No fix was tried. A host does not know the programs' paths, so it takes a new message from the supervisor, and a new option in package `fleet`.

**The test.** `TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted` is expected to fail.

**The cost.** None.
