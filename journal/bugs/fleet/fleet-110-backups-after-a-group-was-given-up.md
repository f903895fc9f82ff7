# fleet-110: a host's backups stayed partial after one of the application's own groups was given up

**Found by** our own review of [fleet-96](fleet-96-a-backup-without-an-own-group.md). Only a replacement of the host ended it.

**The cause.** A host withdrew its announcement of such a group only for a tombstone or a leader's word, and neither is left of a group that is gone.

**The fix.** `group remove-replica` now takes such a group, and has the host withdraw it. The partial backup names that command. It is refused while any host that has such groups is silent, since the group may live on there.
An independent attack had it report a removal while the group's hosts ran without their volumes, so it is also refused while such a host's store is not accepted.

**The test.** `TestABackupNeedsNoUnlistedGroupThatAnOperatorHasGivenUp`. It was shown on five real hosts too.

**What is left.** A group that was dissolved meanwhile needs the command too, though other hosts have its tombstone (`TestABackupNeedsNoUnlistedGroupThatWasDissolvedWhileItsHostLostItsDisk`).
