# driver-57: a host that crashes while its log is not read never ends

**Found by** an independent attack on the fix of service-70, on real processes.

**How it shows.** The pipe of a host's log is full, and the host crashes. The process neither serves nor ends, so its supervisor does not revive it. Its groups go on without it, and status says that it is down.

**The cause.** Go's runtime writes the report of a crash straight to standard error, and waits for that.

**The fix.** A host, door or supervisor logs through another descriptor, and looks ten times a second whether that takes writes. While it stays full, descriptor 2 leads to `/dev/null`.
A supervisor could have read the pipe itself, but a host of 93481c62 would then die with its supervisor.

**An attempt that was undone.** Descriptor 2 was made non-blocking. That ended every hang, but an independent attack showed that a socket with a live reader then got only 23 to 27 of 43 goroutines.
The runtime writes each word by itself, and a few hundred writes fill a socket. My own check had looked only for the report's end.

**The test.** `TestAHostThatCrashesEndsThoughItsLogIsNotRead`, and the attack's script. On a full socket a real host was revived within 3 s, and one of 93481c62 was not.

**The cost.** The report of a crash is dropped from a log that is full. A host has it in `notes/crash.txt`, but only until its next start.

**What is left.** A process still hangs if its log's reader has stalled, and it is the report that fills the log. `TestAHostEndsThoughTheReportOfItsCrashIsWhatFillsAnUnreadLog` is expected to fail. No Go code runs by then, so that takes a second process. An application's own program has no such guard.
