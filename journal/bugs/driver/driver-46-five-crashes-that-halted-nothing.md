# driver-46: five more ways in which a crashed host halted nothing

**Found by** an independent test of the operator's tools, which attacked [driver-35](driver-35-a-crashed-canary.md) on real processes.

| how it showed | the cause | the fix |
|---|---|---|
| In a rollout that changed only the backend, a canary that kept crashing blocked nothing. | Between runs only a new program counted. | The same test as during a run, `isNew`. |
| Under supervisors of 93481c62, which is every first upgrade, crashes showed nowhere. | Only a supervisor told a host of its crash. | The reference service has the runtime write a crash's report into the store's folder, and reads that at its next start (`cmd/afloat/crash_output.go`). |
| A reboot of the canary erased its crashes. | The supervisor kept them in memory. | The agent keeps `Options.Failed` in a note, until it is stopped in good order ([driver-55](driver-55-four-breaks-of-new-checks.md)). |
| With a restart command, a canary that came back on the old program was rolled again. | It was taken for a host that an operator had put back. | Without a supervisor nobody can tell, so the rollout halts. |
| A host that stayed down did not halt its own wave. | The look before each turn ignored silent hosts. | It waits for them, as the look between waves does. |

**The tests.** `TestACrashOnANewBackendBlocksTheRolloutAlsoAfterAReboot`, `TestAHostKnowsThatItHasCrashedThoughNoSupervisorTellsIt`, `TestWithARestartCommandAHostThatReturnsOnItsOldProgramHasCrashed` and `TestAHostThatStaysDownHaltsItsOwnWave` failed without the fixes. The finder's five scripts pass.

**The cost.** Two more files under `notes/`, which earlier builds ignore. A host that has crashed blocks a commit until it has been restarted on purpose, or it runs another build.

**What is left.** While no driver runs, a `SIGKILL` is no crash, even for lack of memory. Another application is told of a crash only by `afloat supervise`, unless it sets `Options.Failed` itself.
