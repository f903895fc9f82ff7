# service-176: under TLS, a planned stop after a reload made writes count twice

**Found by** an independent check of clients' records, on real processes, with the signals that the shipped unit sends. No fault was needed.

**The cause.** After a reload the door's old process goes on serving TLS connections. The supervisor waited only for the newest, and the service manager then killed the old one with writes under way, before it could post a notice.

**The fix.** A door that its supervisor asks to stop passes that on to its old processes, and ends only when they have, or after 13 s. The finder's script now passes.

**The test.** `TestADoorThatIsAskedToStopStopsItsOldProcessAndWaitsForIt`.

**The cost, and what is left.** An old process of an earlier build does not heed the request. The stop then takes those 13 s, and that process may still be killed. So may one that has handed over within the last 10 ms.
