# A backup succeeded though it lacked acknowledged writes (library-1, fleet-2)

**How it showed.** A host that came back on an empty folder wrote a backup of 37 bytes, exited 0, and replaced the good file. A follower that was cut off, and
a leader whose disk was a moment behind, each gave a backup with 5 of 15 acknowledged writes, and no error.

**The cause.** A backup copied what the store had, and asked nobody.

**The fix.**
- Each replica asks what is committed, as a read does, and waits until it has stored that (`replica.AwaitStored`). What is then written is held against the answer, by incarnation
  and index, since a replica can be removed or replaced before its turn. A group that nobody confirms is written as it is, and named in `ErrPartialBackup`.
- No host can know of a group that it has lost. `fleet` asks the directory's quorum, and passes the host's groups to `Storage.BackupWith`. The host's own copy of the directory would not do: it is as old as its disk.
  Plain `Storage.Backup` calls a store partial that is not accepted, or that holds no replica. It cannot see that an accepted store lacks one group of several, and says so in its comment.
- A partial backup replaces no file, not even an earlier partial one, which may be the last copy of a group that had lost its quorum.
- `afloat store export` can ask nobody, so it keeps the file that it would replace.

**The tests.** Without the fix all three cases of `TestABackupThatSucceedsHoldsEveryWriteThatWasAcknowledgedBeforeIt`, both of `TestABackupOfAHostThatHasLostItsGroupsIsNotCalledWhole` and
`scripts/backup/empty-backup-replaces-a-good-one.sh` fail. With it they pass, as do the tests beside them, of a group that leaves during the backup, of a directory that is down, and of the export.

**The cost.** One round of heartbeats for each group, and one question to the directory; not measured. Where nobody answers, a backup first waits `RequestTimeout`, and up to 5 s for the directory.
While the directory has no quorum every backup in the fleet is partial, and so is that of a host with a stopped state machine. Partial files add up until somebody deletes them. No format changes.

**Attack.** Someone else found two more ways to lose the good file, each with a test that failed first.
- After a second `afloat init`, a whole backup of the new, empty cluster replaced the old cluster's. The file is now kept unless it is of the same cluster (`TestABackupOfAnotherClusterKeepsTheFileThatItWouldReplace`).
- The client took the lack of a trailer for success, so a host of ea7e7c7 still gave 37 bytes and exit status 0. It now needs the trailer `Afloat-Whole-Backup` (`TestABackupIsPartialUnlessItsHostSaysThatItIsWhole`).
  That costs a new trailer, and every backup of a host on an earlier build is partial.

A whole backup still replaces a file of its own cluster that has more, as after a forced recovery: the operator has given those writes up.
Plain `Storage.Backup` on an accepted store that lacks one group has a test that is expected to fail, `TestAPlainBackupIsPartialIfAnAcceptedStoreLacksOneOfItsGroups`. That host has the same disk, and gets the same messages,
as one that was never in the group, so the call could be right only by never succeeding.
Otherwise it held: 538 backups that had succeeded under writes, kills, partitions, moves, snapshots and migrations, most of a kind with thin snapshots, were each restored and counted, and none lacked a write.

**Closed by deletion.** Plain `Storage.Backup` is gone, with its guesses about acceptance and emptiness. `BackupWith` keeps its name, so the programs that were safe still compile, and the others fail to compile.
Renaming it to `Backup` would have broken both kinds. A variadic `Backup(w, groups...)` would have let the unsafe call compile, and then either succeed wrongly or fail every night in production.
The documented loop hid the failure of any host but the last. Its test had run it under `sh -e`, which a reader's shell is not (`TestTheDocumentedBackupFailsIfAnyHostsDoes`).
