# service-70: a log's reader, or a hangup, ended or stalled a host

**Found by** an independent test of an operator's tasks.

**How it showed.** When the reader of their log exited, host and supervisor died of SIGPIPE, even if that signal was ignored. When it stalled, a migration hung while status was healthy, and SIGTERM did not end the host. SIGHUP killed a host without a drain.

**The cause.** Go ends a program at a failed write to standard error unless SIGPIPE is caught. Lines were written under the logger's lock, with no limit of time. Only doors and their supervisors caught SIGHUP.

**The fix.** Hosts, doors and supervisors catch both signals. A line waits 100 ms for the reader. After that, up to 1 MiB is kept without waiting, and the rest is dropped and counted.
A log that is always written in the background would be simpler, but a crash would lose the lines that explain it.

The shipped unit now has `OOMPolicy=continue`, since by default systemd stops a whole unit, and so the door, when the kernel kills the host. It also has `RestartSec`. Both follow systemd's manual, and neither was run under systemd.

**The tests.** `TestAHostOutlivesTheReaderOfItsLog`, `TestAHostWorksWhileItsLogIsNotRead` and `TestAHostOutlivesAHangup` fail without the fix. The finder's three scripts pass.

**The cost.** A host in a terminal's foreground outlives that terminal. With a stalled reader a stop takes 5 s more. An application's own `Config.Logger` still holds up the work that logs.
