# A backup at one moment

Decision: while a backup begins its cut, each leader puts new writes aside until its group has passed that cut.
The code is in `fleet/backup_moment.go`, `hold.go` and `internal/replica/hold.go`. [The bug](../bugs/fleet/fleet-archive-7-a-backup-was-no-moment.md) says how it showed. Only the last option was built.

The cut keeps messages consistent, but a client is a channel that carries no cut's number.

| option | verdict |
|---|---|
| Pass all groups at once, without a hold | It only narrows the window. |
| The archiver's pause, with the log up to it | A restore of a backup would need the application's program. |
| The pause, with a capture at each replica's last entry | Every replica of every kind would hold a capture for the whole backup, and compact no log. |
| Hold the hosts' answers | The cut's number is an answer too, and a follower that the backup cannot reach answers by itself. |
| Let the groups' time decide | It changes what replicas compute, and trusts clocks. |
| **Hold new writes at the leaders** | It changes no byte on the wire or on disk. A group waits only for its own pass. |

A write that is in the backup reached its leader before the hold, which is before any group passed. So whatever was answered before that write was sent is in the backup too. That needs each group to have had one leader throughout, which the leader confirms by its term. Otherwise the backup begins another cut.

Three hosts of the payments with 1,024 groups shared four cores of a busy machine with two clients. The slowest payment during a backup took 33, 40 and 33 ms without the hold, and 34, 33 and 60 ms with it, in turn. The backups took 1.7 to 2.2 s without it, and 1.2 to 1.6 s with it.

A failed attempt is followed by a rest of four times its hold. Otherwise one group that hangs in `Begin` would keep all writes waiting for as long as the backup insists.

A host of 0.1.0 cannot hold, so the backup [moves its leaderships](../bugs/fleet/losses-11-a-backup-beside-old-leaders.md) to later hosts. If some group has none, the backup is taken as before, and says so. Failing would leave a fleet without backups before and during its upgrade.
