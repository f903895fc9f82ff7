# driver-33: status calls the way back open though the old program is gone

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** The old program was deleted from a host after a rollout, or its supervisor was killed. Status said that the way back was open, and `rollout back` then halted there, and said why. Nothing is lost.

**The cause.** A host reports the releases that its supervisor named when it started, and nothing looks again.

**The fix** (`fleet/program_files.go`). The supervisor puts its programs' paths into the host's environment, with the size and date that each had when it was last started. The host looks at the files for each report, and at whether it still has the same parent.
A program that is gone, or a dead supervisor, blocks a rollout before it touches a host, and narrows the way back. A file that has changed narrows it too, and the plan of `back` warns of it.
**The fix.** The supervisor passes its programs' paths in the environment. For each report the host looks whether those files can be run, and whether the pipe to its supervisor still has a reader
(`fleet/installation.go`). Under a supervisor of f88932a2 it can see only the second. The same look lets a build be installed while the supervisor runs.

**The tests.** `TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted` was an expected failure. `TestStatusNarrowsTheWayBackOnceTheOldProgramIsReplacedOrASupervisorHasDied` failed without the fix too. Both use real processes.
**The tests.** `TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted` and `TestStatusDoesNotCallTheWayBackOpenOnceASupervisorHasDied`.

**The cost.** Two looks at each release's file for a report. An old program that is put back by a copy counts as changed.

**What is left.** Supervisors of 93481c62 name no files. A host behind a wrapper that stays its parent does not see its supervisor die.
**The cost.** A few system calls for each report.
