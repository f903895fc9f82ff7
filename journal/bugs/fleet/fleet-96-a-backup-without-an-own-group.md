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

**What is left.** If all of a group's hosts have lost their disks, their new stores are accepted, and the backup goes to a new name, it succeeds. `TestABackupIsPartialThoughNoHostRemembersTheUnlistedGroupThatItLacks` is expected to fail.
Hosts could announce the groups' ids. That was not built: a group that is given up, or dissolved while the host is empty, would make every later backup partial, so it needs a command to forget one.
