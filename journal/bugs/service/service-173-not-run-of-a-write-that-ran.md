# service-173: writes that had run were called "not run"

**Found by** an independent check of clients' records, on real processes.

**How it showed.** A pipeline of 600,000 `INCR`s was applied, and its connection was reset. Half of the resend got `UNKNOWN`, and the rest `ERR not run`, which invites the caller to send it again.

**The cause.** The refusals filled the connection's memory, and that is checked before the connection's closed slots.

**The fix.** While a connection refuses a resend, a lack of memory is answered with the same `UNKNOWN`. The finder's script now passes with 330,000 commands. With 600,000 on busy cores, the first attempt was itself refused in part.

**The test.** `TestNoWriteOfAResendThatOutgrowsItsConnectionsMemoryIsCalledNotRun`.
