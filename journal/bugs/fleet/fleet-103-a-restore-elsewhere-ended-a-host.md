# fleet-103: a restore at other addresses ended a host that had joined later

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Once the directory was recovered, host 4 exited with "choose another id". That advice would have given up its backup.

**The cause.** The imported replicas of the directory published a snapshot from before host 4 joined, so it tried to enrol. The recovered log had it at its old addresses, and any refusal ended a host.

**The fix.** After such a refusal the host reads the directory, and stops only if that lacks it or another process answers under its id. That is the rule of a start.

**The tests.** `TestAHostThatJoinedLaterIsRestoredAtOtherAddresses` failed without the fix. The finder's script passes.

**The cost.** None.
