# fleet-68: a backup that lacked one of the application's own groups replaced its last copy

**Found by** an independent test of the library, on real processes.

**How it showed.** Such a group's only host lost its disk. The next backup succeeded, and overwrote the only file that had the group.

**The cause.** Only the directory said which groups a host should hold.

**The fix.** The command keeps the earlier file, as `FILE.earlier`, if that has a replica for which the new one has neither a replica nor a tombstone, or if it cannot be read.

**The test.** `TestABackupKeepsAnEarlierOneThatHasAGroupWhichItLacks`, and the finder's script.

**The cost.** A backup that replaces a file reads both files once.

**What is left.** The command still succeeds, so an operator who writes each backup to a new name, and deletes the old, is not warned.
