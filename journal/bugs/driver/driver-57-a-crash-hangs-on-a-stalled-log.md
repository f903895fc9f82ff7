# driver-57: a host that crashes while its log is not read never ends

**Found by** an independent attack on the fix of service-70, on real processes.

**How it shows.** The pipe of a host's log is full, and the host crashes. The process neither serves nor ends, so its supervisor does not revive it. Its groups go on without it, and status says that it is down.

**The cause.** Go's runtime writes the report of a crash straight to standard error, and waits for that.

**The fix.** A host, door or supervisor makes descriptor 2 non-blocking, and logs through another descriptor, which waits as before. A pipe is opened again for that, so no other process is affected.
A socket, as under systemd, cannot be, and becomes non-blocking for all who share it. A supervisor could have read the pipe itself, but a host of 93481c62 would then die with its supervisor.

**The test.** `TestAHostThatCrashesEndsThoughItsLogIsNotRead`. On a full socket a real host was revived within 3 s, and one of 93481c62 was not. With a reader, the report arrived to its end.

**The cost.** What does not fit of a crash's report is dropped from the log. A host has all of it in `notes/crash.txt`, but only until its next start. Another program that shares the socket gets `EAGAIN` where it would have waited.

**What is left.** A terminal that is stopped, a pipe that belongs to another user, and pipes on other systems than Linux. An application's own program must do the same for itself.
