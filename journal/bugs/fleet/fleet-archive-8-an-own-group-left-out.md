# fleet-archive-8: a backup or a cut left out one of the application's own groups

**Found by** the audit of known bugs, and a tester of backups and restores.

**How it showed.** With all hosts of such a group stopped, a backup succeeded without it. A cut dropped it if its hosts answered without a replica, and a standby then deleted it.

**The cause.** Only the reports of live hosts said which such groups exist.

**The fix.** The hosts' announcements count too. A host that is down goes on announcing a group that was dissolved meanwhile, so a tombstone on any other host excuses it.

**The cost.** Backups fail, and cuts do not count, until a lost group is back or is given up with `afloat group remove-replica`.

**The test.** `TestNoBackupOrCutLeavesOutAnOwnGroupWhoseHostsAreAwayUnlessItIsDissolved`.
