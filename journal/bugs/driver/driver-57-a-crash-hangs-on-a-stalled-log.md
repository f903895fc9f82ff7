# driver-57: a host that crashes while its log is not read never ends

**Found by** an independent attack on the fix of service-70, on real processes. It is open.

**How it shows.** The pipe of a host's log is full, and the host crashes. The process neither serves nor ends, so its supervisor does not revive it. Its groups go on without it, and status says that it is down.

**The cause.** Go's runtime writes the report of a crash straight to standard error, and waits for that.

**Why it is not fixed.** No fix was tried. A supervisor could read the pipe itself, but a host of 93481c62 would then die with its supervisor. Standard error cannot be made non-blocking for one process alone if it is a socket, as under systemd.

**The test.** `TestAHostThatCrashesEndsThoughItsLogIsNotRead` is expected to fail.
