# Backing up and restoring a whole fleet

Decision: a backup is one streamed snapshot of each group. A restore founds a new cluster, founds each group on one host from its snapshot, grows it, and puts all into service with one command.
It holds.
The code is in `group_backup.go`, `internal/replica/backup.go`, `fleet/backup*.go`, `fleet/restore*.go`, `fleet/archive` and `kit/backup.go`.

## The problem

An operator's review restored 15 hosts with 160 commands, at 2.6 s a group: three hours for 4,000. It failed at other addresses, and came back on flat files with three hosts leading everything.
All of that has one cause. A host's backup holds replicas, with their members, seats and addresses, so each group must be recovered by force from a history that is gone.

## What to save

| option | verdict |
|---|---|
| Drive the hosts' backups and `group recover` in parallel. | Five copies of the data, an import on each machine, and old addresses in every membership, which a drill would dial. Not built. |
| One replica's snapshot and log. | State on disk passes through the store, which needs room for it, and the log holds old memberships. Not built. |
| **A snapshot that goes straight to the caller.** | It names no host, needs no room, and is captured under the rules of a read. The cost: the replica cuts no log meanwhile, and a group without a quorum cannot be saved. The hosts' backups stay for that. |

## How a group comes back

| option | verdict |
|---|---|
| `NewGroup.Snapshot` on all founders. | A founding begins at index 1. The session table is made of indexes, so a retry would be refused as "not applied" though it was, and an application's stored indexes would go back. |
| Let a founding begin at any index. | `Blank` and every rule that rests on it go by index 1, and f88932a2 could not follow. |
| Load through the log, as the kit did. | It needs code in each state machine, and the groups exist empty first. Deleted; it is in 6abb6796. |
| **One founder, proven by one write, and then ordinary changes of membership.** | No rule of the protocol changes. It takes five more commits a group, which groups share syncs for. |

The fear in `kit-messages.md`, that a host would found its groups empty, is met by `Directory.Restoring`. Pending groups could not stand in for that mark: a directory without groups counts as founded, and `group add` would found them empty.
The mark is cleared by an ordinary `founded` command, so f88932a2 replays the log to the same directory. Three of five hosts of a restored v1 fleet were restarted on that build, and the directory's checksums agreed.
The mark was first a field of its own, which f88932a2 dropped. Hosts that were restarted on that build *during* a restore then founded the groups empty ([the probe](../testing/probing-moves-restores-and-the-adapter.md)). It is now the missing `founded` of the directory's own placement, which every build keeps.

The cluster's id is a fork of the manifest's hash. So a second run recognises its own work without any record, even before the directory exists.

## The kit's cut

Lai and Yang let a group pass a cut at any time, so each passes it just before it is read, and groups that are added meanwhile are covered too.
The session table is newer than the cut, and would call lost requests done. Such a backup therefore has a table that has forgotten everything. The kit's idempotency keys are rows, and are kept.

## Figures

One shared machine, 11 cores, one virtual disk, with other load. `test/scripts/backup/time-a-restore.sh`, with 500 checked requests a second during the backup.

| fleet | backup | restore |
|---|---|---|
| 10 hosts, 4,000 groups of five, 27 MiB | 2.0, 4.4, 5.0 s | 10.4, 11.8, 17.1 s |
| 3 hosts, 6 groups of three, 500 MiB | 1.0, 0.7 s | 8.1, 9.0 s |

The second restore writes 1.5 GiB to one disk. Followers' copies are paced by the budget, which starts at its floor; how much that costs was not measured.
At full size the limit is the one machine through which all bytes pass: 3 TB take 40 minutes at 10 Gbit/s, and a restore reads them twice. Hosts that write to an object store themselves would lift that.

**A wrong guess:** that pacing the hosts is enough. With the backup's folder on the hosts' disk, one sync at the end of each 83 MiB file stalled their logs.

| p99 of writes over 5 s, at 1,000 requests a second | three runs |
|---|---|
| one sync for each file | 193, 183, 113 ms |
| a sync after each MiB | 3.5, 7.3, 7.0 ms, and the backup was no slower |
| no backup, in turn with the last | 82, 5.0, 5.5 ms |
