# driver-55: four faults in the fixes of driver-33, -44 and -46

**Found by** an independent attack on those fixes, on real processes.

| how it showed | the cause | the fix |
|---|---|---|
| One host of five was cut off, and the four that served were not ready. | A cut to any peer made a host unready. | Only cuts to voters that the leader counts on do, and only if the host then has no majority to spare. |
| After one crash, a fleet with one or two replicas could never commit. | Only a driver's restart cleared the note, and no driver restarts such a host. | Any orderly stop clears it. |
| A rollout halted for a crash of an earlier one. | The note outlasted starts of another build. | Such a start clears it. |
| The way back was open though the old program was overwritten, once the supervisors had been restarted. | A supervisor knew only the files that it had started. | It looks at all when it starts. |

**The tests.** `TestAHostIsNotUnreadyForAPeerThatIsCutOffFromItsLeaderToo`, `TestACrashIsForgottenAtAnOrderlyStopAndUnderAnotherBuild` and `TestAHostIsToldOfTheFilesOfReleasesThatThisSupervisorHasNotStarted` failed without the fixes. The finder's scripts pass.

**The cost.** An orderly reboot also makes a host forget its crash.

**What is left.** A supervisor does not know of a file that was replaced before it started.
