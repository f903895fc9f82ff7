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
Compiled from nothing, the two add 15 s and 1.5 s of CPU to a build of `afloat`. No package that a host needs links either.
SeaweedFS 4.18 honours `If-None-Match`, also among rivals, but keeps each loser waiting for seconds, and any conditional write for some 20 s after its start. CI uses a folder, and `with-s3.sh` runs the test of a real server.

## Figures

`time-an-archive.sh 10 4000 10000 1` with `FOR=15`, on 32 idle cores, the two builds in turn. The manual has the second row's runs.

| the logs are read | p99 without and with, ms | the hosts' CPU | a cut is stored after |
|---|---|---|---|
| all at once, eight at a time (dfa9895f) | 8.51 and 9.03; 7.70 and 8.44; 17.8 and 14.4 on a disturbed machine | +1.4%, +1.8%, -0.8% | 0.2 s |
| **spread out, a group each millisecond** | 8.29 and 8.33; 8.05 and 8.29; 8.27 and 8.18 | +0.7%, +0.3%, +0.2% | 0.5 s |

With five hosts and the load on four saturated cores, one run of the first row raised the p99 from 17 to 47 ms. That was not repeated with the second. The cost of renewing all snapshots is that of a backup, and is in none of these.

| every host is killed, one run each | lost | the standby serves after |
|---|---|---|
| kv, 5 hosts, 4,000 groups of five, SeaweedFS, four busy cores | 0.9 s | 25.5 s |
| payments, 6 hosts, 4,000 groups of three, 8,000 accounts, a folder, one host dead before, a busy machine | 2.4 s, and no cent | 8.2 s |
| the stage `archived-payments`, two seeds | 3.5 s, 3.3 s | 3.2 s, 2.8 s |

The first of those made 20 objects: nine cuts, a fence, and ten with data.

**A test that showed nothing.** With the pause taken out, the first test of cuts passed six times of six: every host held every group, so one host's sample was the whole cut.
`TestACutIsOneInstantThoughHostsHearOfItAtDifferentTimes` gives each group a host of its own, and fails every time without the pause.

## What stands in the way

- A promotion copies the state to the hosts, at the speed of a restore: 8 to 9 s for 500 MiB on one disk. A minute is therefore out of reach beyond a few GiB for each disk. That takes hosts that follow the archive as replicas.
- All bytes pass through one archiver and one standby.
- One group without a quorum stops all cuts, since no consistent one can be had without it.
- The pause waits for the slowest host, and was not tried beyond ten.
