# fleet-35: a recovery of the directory never finished if no copy placed it on the survivor

**Found by** an independent test of backups and recoveries, on real processes.

**How it showed.** Backups were taken, the directory moved off host 1, and its hosts were restored. Every run rebuilt it on host 1, and ended with "the directory does not answer".

**The cause.** The client asks only the hosts that its newest copy places the directory on.

**The fix.** While it recovers the directory it asks the survivor first. Its first move then places the directory there. Among equal logs the plan prefers a placed host.

**The test.** `TestTheDirectoryIsRecoveredFromAHostThatItsNewestCopyDoesNotPlaceItOn` failed without the fix.

**The cost.** None.
