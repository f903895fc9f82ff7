# driver-93: the way back was called open after the old program was replaced

**Found by** a reading of the design. It is known-39.

**How it showed.** The old program's file was replaced, and the supervisors were restarted. Status said that the way back was open. `rollout back` took every host to the other build, and then failed.

**The cause.** A supervisor knew a file only as it was at its own start. And the driver went on by design, so as not to leave the fleet on the program that the operator wants to leave.

**The fix.** The supervisor records each release's size and date when it comes up, beside its state file.
Once one host has come up as another build, hosts whose files have changed too switch their stores back, and are not restarted. The error has the command that takes the fleet to that build, for an operator who wants it.

**The tests.** `TestAHostIsToldOfAReleasesFileAsItWasUnderAnEarlierSupervisor` and `TestAReplacedOldProgramIsKnownToALaterSupervisorAndTriedOnOneHostOnly`.

**The cost.** One more small file. The same build that is installed again with another date narrows the way back in status, though `back` works.

**Without a record,** as after a supervisor of 93481c62, both went on as they did. A supervisor that finds a state file and no record now takes every other release's file for unknown, until that has come up.
Status then calls the way back narrowed, and says why, though the file may well be the right one. `TestAReplacedOldProgramIsNoticedThoughNoSupervisorHasRecordedIt` failed without that.
By reasoning, the build cannot be read from the file, which may be a script, and its dates miss a folder that was swapped.
