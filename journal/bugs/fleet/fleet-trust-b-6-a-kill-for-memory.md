# A kill for lack of memory was not counted as a crash

**Found by** the developer of [driver-46](../driver/driver-46-five-crashes-that-halted-nothing.md), by reading.

**How it showed.** While no controller ran, a host that the kernel killed on the new build was revived in silence, and neither status nor the commit objected.

**The cause.** The supervisor took every `SIGKILL` for an operator's.

**The fix.** It counts one as a crash if Linux's `oom_kill` counter has risen in the last ten seconds (`internal/cli/supervise/oom.go`). To count every kill would make a commit wait for a restart of each host that an operator has killed.

**The test.** `TestAKillForMemoryCountsAsACrash`, with a stand-in for `/proc/vmstat`. No real kill for memory was tried.

**The cost.** The supervisor reads that file once a second. An operator's kill just after another process's death for memory counts too.

**What is left.** Hosts under other supervisors, such as Kubernetes, and kills by a daemon in user space. Repeated ones narrow the way back, but do not block the commit.
