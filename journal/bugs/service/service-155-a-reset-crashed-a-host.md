# service-155: a connection that was reset crashed a supervised host, or a new door

**Found by** an independent check of clients' records, on real processes. 93481c62 did not have it.

**How it showed.** A stranger sent the direct mark and reset its connection, and the host panicked. So did a door's successor, if a client was reset during a reload.

**The cause.** A socket that comes as a descriptor has no remote address once it is reset, and the guard against resends read that address.

**The fix.** Such a connection is closed. In a reload the old door passes on the client's machine, so that the new one can still post its notice.

**The test.** `TestAConnectionThatWasResetOnItsWayFromAnotherProcessCrashesNobody`.
