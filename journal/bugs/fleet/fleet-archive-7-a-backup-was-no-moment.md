# fleet-archive-7: a backup of the kit was not one moment

**Found by** a tester of backups and restores.

**How it showed.** A client paid in group 1, waited, and then paid in group 64. A restore had 220 first payments and 234 second ones.

**The cause.** A group passed the cut only when it was read, or got a message.

**The fix.** Every leader holds new writes from before the cut begins until its group has passed it: see [the design](../../design/a-backup-at-one-moment.md).

**The cost.** Writes wait for a few round trips once in each backup. The backup must reach every group's leader.

**The test.** `TestABackupWithCutsIsOneMomentForAClientThatWritesToGroupsInTurn`, and `TestWritesGoOnAfterABackupIsKilledWhileItHoldsThem`.
