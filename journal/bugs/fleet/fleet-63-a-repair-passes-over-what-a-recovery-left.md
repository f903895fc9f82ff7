# fleet-63: after a recovery that was killed as it refilled, the advised repair left two histories for good

**Found by** our own test, which kills `group recover` after each of its requests.

**How it showed.** In a restore of a fleet with spare hosts, the command was killed once it had placed the group on its survivor. The second run advised `afloat repair`, which gave the replicas to the spares.
The hosts that the recovery had meant to refill kept their old replicas, and status reported two histories until each was added by hand.

**The cause.** Only the killed command knew which hosts it was to refill.

**The fix.** Within a zone, a repair prefers a host that holds a replica of the group which was given up. That can be seen after any interruption, and in any backup. The replica is set aside, as always.

**The test.** Five cases of `TestARecoveryIsFinishedWhereverItWasKilled` failed without the fix. The fix costs nothing.

## The same after a restore

We then restored backups of different moments of two recoveries of the directory that were cut off, 90 times at random. Every recovery succeeded, so the failure that was once seen after such a restore did not repeat.
But 20 left the directory on too few hosts, with status reporting two histories until a repair. A recovery now also refills the hosts that have a voter's backup from before its survivor's history, up to the wanted number of replicas
(`TestARestoreRefillsTheHostsThatAnUnfinishedRecoveryHadNotReached` failed without that). Three of the 90 still needed the repair.

So did 3 of 200 in a later sweep, and each of those had the backup of a host that the cut-off recovery had made a learner, and not yet a voter. The directory has no other learners, so any stale replica of it is now refilled
(`TestARestoreRefillsAHostWhoseBackupIsOfALearnerOfTheDirectory`), and those three pass. No write was lost, and no recovery failed, so known-65 did not repeat there either. Another group's learner may be the application's, and is left to the repair.
