# service-176: under TLS, a planned stop after a reload made writes count twice

**Found by** an independent check of clients' records, on real processes, with the signals that the shipped unit sends. No fault was needed.

**The cause.** After a reload the door's old process goes on serving TLS connections. The supervisor waited only for the newest, and the service manager then killed the old one with writes under way, before it could post a notice.

**The fix.** A door that its supervisor asks to stop passes that on to its old processes, and ends only when they have, or after 13 s. The finder's script now passes.

**The test.** `TestADoorThatIsAskedToStopStopsItsOldProcessAndWaitsForIt`.

**The cost, and what is left.** An old process of an earlier build does not heed the request. The stop then takes those 13 s, and that process may still be killed. So may one that has handed over within the last 10 ms.

**What an independent test of the fix found.** In 16 of 210 plain stops the old process was still left, since the door found itself deserted before it heard the request. An old process that called during the stop was awaited, but never asked.
Both are mended, with a test each, and on real processes none of 140 stops then left one. These remain:
- A stop that meets a handover can leave the old process: 11 of 40 did, with the successor paused for 0.2 s. So does a door that was reloaded back to 93481c62.
- Without TLS, a client of the old process that reads no replies makes a stop take 13 s.
- A supervisor that waits those 13 s then stops the door of another that was started meanwhile, which revives it in 0.3 s. A service manager waits for the first to exit.
