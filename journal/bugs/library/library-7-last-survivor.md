# The last survivor of a group with state on disk could not be backed up (library-7)

**How it showed.** After a restart without a quorum, `Backup` waited 30 election timeouts for each such group, left it out, and blamed the disk.

**The cause.** The machine's files were ahead of the commit index, which a restart forgets. No snapshot is taken until the log is applied as far as the files, and their word
for what is committed was taken only for a follower's sake.

**The fix.** It is taken whenever a full snapshot is wanted. That is safe for the same reason: a machine is given only committed entries, the log must hold the entry that its stamp names, and a tentative stamp is never believed.
The backup has the group, and is called partial, since no quorum has confirmed it.

**The test.** `TestTheLastSurvivorOfAGroupWithStateOnDiskCanBeBackedUp`: without the fix the backup lacks the state, and with it the state is there.

**The cost.** None is known; not measured.

**Attack.** The cost was not none. After a vouching for old disks, a backup made a host that was cut off count abandoned entries as committed, and it then answered reads from them. A snapshot did the same before: see [library-13](library-13-committed-and-given-up.md).
