# driver-33: status calls the way back open though the old program is gone

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** The old program was deleted from a host after a rollout, or its supervisor was killed. Status said that the way back was open, and `rollout back` then halted there, and said why. Nothing is lost.

**The cause.** A host reports the releases that its supervisor named when it started, and nothing looks again.

**The fix.** The supervisor passes its programs' paths in the environment. For each report the host looks whether those files can be run, and whether the pipe to its supervisor still has a reader
(`fleet/installation.go`). Under a supervisor of f88932a2 it can see only the second. The same look lets a build be installed while the supervisor runs.

**The tests.** `TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted` and `TestStatusDoesNotCallTheWayBackOpenOnceASupervisorHasDied`.

**The cost.** A few system calls for each report.
