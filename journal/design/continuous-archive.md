# A continuous archive, and a standby

Decision: one archiver pauses all hosts for a few milliseconds, takes one log position for each group, and copies the log between two such cuts into few objects.
A restore has the application's program apply that log to the snapshots, and is from there the restore of a backup.
It holds.
The code is in `pause.go`, `internal/replica/archive.go`, `fleet/archive*.go`, `fleet/archive/{timeline,s3,keys}`, `replay/apply.go` and `cmd/afloat/{archive*,standby}.go`.

## The problem

A lost region cost every payment since the last full backup, a wrong command could not be undone, and backups held card data in the clear. A card service built from the manual showed all three.

## The cut

The issue asked for the backup's cut. That is the kit's, and does not fit a cut every five seconds. Only the last option was built.

| option | verdict |
|---|---|
| The kit's numbered cut (Lai and Yang) | An entry in every group for each cut: 800 synced writes a second at 4,000 groups, none of which could sleep. It covers only the kit. The reference service would need its moves to pause, and a client's order between two groups would not be kept. |
| The groups' time as a Lamport clock | No pause and no entry. But only deliveries carry that time, so it needs new bytes in two more kinds of entry, and again covers only the kit. |
| Each host samples at an agreed time | No pause, but a wrong clock or a stopped virtual machine gives a wrong cut, silently. |
| Hold only the couriers, and collect twice | It must know which entries cross groups, and a host that the archiver cannot reach may go on delivering. |
| **Pause every host's loops, so that the pauses overlap** | It covers any application, keeps request ids, and compares no clocks. Sleeping groups sleep on. It costs a pause of one round trip to the slowest host. |

Any position between what a group had committed at the instant and what it had appended is right. The first idea was the leader's commit index. That needs a leader that is known to be current, which an idle group whose leader has died lacks, and commit indexes go back at a restart.
A log that could have won an election at the instant has all that was committed, so a quorum of paused replicas is enough, with or without a leader. Its last entry must then turn out to be committed, which reading the log shows anyway. If it is overwritten, the attempt fails.
Of such logs the shortest is taken: the longest may be that of a leader that was just cut off.

## The log

| option | verdict |
|---|---|
| A `Tail` on each leader | What it holds dies with the leader, so each kill would cost new snapshots of all that the host led. |
| A `Tail` on every replica | A copy of each entry on every host, on the path of each write, and all lost if the archiver restarts. |
| **Read it back from the store** | Nothing is added to a write, and any replica can give it. Replicas keep the log since the last stored cut, within a bound. |

**A wrong guess:** that holding back the ageing of the log is enough. A group that falls quiet for 3 s after deletes drops its whole log, on every replica at once, and cuts are 5 s apart. That drop now waits for the archive, unless the disk is filling.

## Who writes, and who applies

Hosts that write to the bucket themselves would lift the limit of one machine, but each would need its credentials and both libraries. One archiver makes two requests for a cut.
Its cuts are in the clear, because it must go on from them and prune them with public keys alone.

A cut is created under the next number only if that is free. So the fence is just such an object, and two archivers cannot fork the chain. The archiver first tests that the server refuses a second creation.

A founding cannot take a log, which has the old memberships. Applying it on the new hosts would open a second machine of the group inside a serving process. The program's `serve-replay` was there already, and gives an ordinary backup.
The price is `--program`, and a standby that holds files and not replicas: a promotion still copies the state to the hosts.

A wrong build as `--program` would restore a wrong state without a word. The hosts' checksums are not in the log, and cannot be had at a cut's index afterwards. So each cut names the builds that served, and any other is refused.

## The libraries

minio-go, with static keys only and no default endpoint. Its version 7.4 would have raised eight of the console's modules through its own tools, so 7.0.98 is used.
age 1.4 deprecates X25519 keys, so only its post-quantum keys are taken. Older versions of `age-keygen` cannot make those, and the error says so.
