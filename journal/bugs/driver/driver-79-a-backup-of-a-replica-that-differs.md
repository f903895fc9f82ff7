# driver-79: a replica that was known to differ was backed up as sound

**Found by** an independent test of the core, on real processes.

**How it showed.** `group checksum` had found one replica of three to differ. All backups succeeded, and the restore spread the wrong one.

**The cause.** A backup did not look at the note of the comparison.

**The fix.** The backup of each host that has the note is partial, and names the group. So it replaces no earlier file.

**The test.** `TestABackupOfAGroupWhoseReplicasDifferIsPartial`. The finder's script passes.

**The cost.** The hosts that are right give partial backups too, until the replicas are found equal.

**What is left.** The note is not in the backup, and `store export` does not read it. Whoever imports such files must leave out the wrong one.
