# fleet-96: a backup that lacked one of the application's own groups succeeded

**Found by** an independent test of the library. It is the rest of fleet-68.

**How it showed.** A host lost its disk, and its next backup exited with status 0. The manual says to delete older backups after a success.

**The cause.** Only the directory said which groups a host should hold.

**The fix.** Each of the three places that may still know of the group is asked.
- The host asks those that have announced such groups, and must have every group that names it as a member.
- A store that is not accepted withdraws no such announcement, and its backup is partial.
- The command fails if the file that it would replace has such a group, and the new one has neither a replica nor a tombstone.

**The tests.** `fleet/backup_unlisted_test.go`, and `TestABackupKeepsAnEarlierOneThatHasAGroupWhichItLacks`.

**The cost.** In a fleet with such groups, a backup first asks their hosts for reports, and waits up to 5 s for one that is silent. A new store with such groups has no whole backup until it is accepted.

**When no host remembers the group,** because all of its hosts run on new and accepted stores, a backup to a new name still succeeded. Hosts now announce the ids of such groups, in a field that earlier builds skip.
A host withdraws an id only for a tombstone, or once a leader has shown that it is no member. Until then its backups must have that group.
`TestABackupIsPartialThoughNoHostRemembersTheUnlistedGroupThatItLacks` failed without that.

**The cost of that.** Every host fetches the directory again when some host's list changes, so a list has only the lowest 64 ids. If a group is given up, or dissolved while a host lacks it, that host's backups are partial until it is replaced. They can still be imported.

**Attack.** Only a backup asked the leaders. So if a group was moved off a host that had lost its disk, and was dissolved before that host's next backup, its backups failed for good.
A host that lacks an announced group now asks the hosts of such groups every few seconds (`TestABackupNeedsNoUnlistedGroupThatItsHostHasLeft` failed without that).

**What is left.** Groups beyond those 64 are not missed, nor are any once every host has lost the announcements, as in a restore of the whole fleet.
