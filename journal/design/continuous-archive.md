# A continuous archive, and a standby

Decision: one archiver pauses all hosts for a few milliseconds, takes one log position for each group, and copies the log between two such cuts into few objects.
A restore has the application's program apply that log to the snapshots, and is from there the restore of a backup.
It holds.
The code is in `pause.go`, `internal/replica/archive.go`, `fleet/archive*.go`, `fleet/archive/{timeline,s3,keys}`, `replay/apply.go` and `cmd/afloat/{archive*,standby,promote}.go`.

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

## What a promotion does before it fences

The first promotion fenced first, because only the fence made the standby let go of its folder. So a wrong `--program` ended the archive for nothing, and without a sound archive nothing could be promoted, though the folder had a whole cut.

Now the promotion asks for the folder with a file, applies all of the log, has the hosts plan the restore, and only then fences. It reads the archive once more, for cuts that came meanwhile. If it is refused, the standby goes on.

| when the archive is damaged or out of reach | verdict |
|---|---|
| Fall back to the folder's cut unasked | A standby that has been stuck for an hour would give up an hour, under `--yes`, for one failed request. Not built. |
| Fence the old fleet through its hosts | They are what is out of reach. Not built. |
| **Refuse, name the folder's cut and its age, and take `--cut` or `--no-fence`** | The operator chooses the loss. A fence needs only the last cut's number, so it goes behind a damaged one. A later run without `--no-fence` only fences. |

Three more faults showed while this was written.
- An update that had to begin anew emptied the folder first, so a damaged snapshot would have destroyed the only whole cut. The old files now stay until the new are complete.
- A promotion listed all cuts three times. A week has 120,000, or 120 requests in a row for each listing. It now lists from the folder's cut on. That was counted, and not timed.
- An archive that had lost its newest cuts would have taken the folder back to an older one without a word. That is now damage.

## A group without a quorum

No cut of one instant can be had without that group: the archiver cannot tell a group that commits nothing from one that it cannot reach.

| option | verdict |
|---|---|
| Store nothing, as before | After five minutes the replicas stop keeping log, so one group's outage could cost new snapshots of all. The others' writes were nowhere. |
| Let that group stand still, and call the cut restorable | A payment that it had sent since its last position would be credited and never debited. |
| **Let it stand still, and mark the cut** | After two turns the others' log is stored again. No restore or standby takes such a cut unless `--inconsistent` is given. The group's log goes on from where it stood. |

The directory's own quorum is still needed, and so is a replica off probation that can give each log.

## A large standby

Three hosts and the command shared four cores and one disk of a busy machine. The archive had 2.9 GiB in 64 groups of three, and no log to apply.

| the promotion | seconds |
|---|---|
| before | 74, 56 |
| before, with `--pacing=false` on the hosts | 24 |
| **hosts do not pace while their directory is being restored** | 25, 25; a third run, while the disk was far busier, was stopped with 28% done after 22 s |

The hosts had slowed their copies for the sake of syncs that no client waited for. The work is now bound by CPU: each host takes 26 s of it. With 1.9 GiB and a log in every group, 3.5 s of writes were lost, and the standby served 21 s after the kill (`KEYS=500000 SIZE=4096 time-an-archive.sh 3 64 2000 0`, one run).

## Fifty and a hundred hosts

`FOR=10 FREEZE=1 time-an-archive.sh N 4000 10000 1`, as processes on 32 cores, which they kept half to two thirds busy. Each cell is the p99 of writes in ms, without the archiver and with it.

| hosts | core-seconds that the machine's host withheld | all up | one host frozen | the pauses, ms | failed attempts |
|---|---|---|---|---|---|
| 50 | 806 | 200, 124 | 75, 168 | 5 to 41 | 1 |
| 50 | 522 | 46, 47 | 53, 49 | 4 to 14 | 0 |
| 50 | 87 | 11.7, 13.8 | 11.0, 18.5 | 3 to 6 | 0 |
| 100 | 704 | 116, 121 | 89, 98 | 5 to 29 | 3 |
| 100 | 533 | 149, 80 | 66, 97 | 8 to 28 | 3 |
| 100 | 3 | 34, 30 | 29, 33 | 4 to 10 | 0 |

Only the last run of each size was on a fairly quiet machine, and three of those four pairs are more than a tenth apart to the archiver's cost. So **the aim of a tenth was not shown beyond ten hosts.** With two cuts in each figure, a single pair says little. The hosts' CPU differed by at most 3.3% in those runs.
Every run stored 7 cuts or so in 7 or 8 data objects, at either size. A frozen host fails the call before the pause, so nobody is paused for it, but it delays each cut by a second.

## The page against SeaweedFS

A script ran the page's commands as they stand, with `examples/payments`, SeaweedFS 4.18 and age's own `age-keygen`. Eight payers recorded each transfer. The server was killed three times, for 1, 12 and 3 s.
The archiver and the standby went on, and the lag was back 22 to 24 s after each start, which is how long that server holds conditional writes. The check passed. A restore to a time, and a promotion with the server dead, each fitted one instant of the record and added up to 0.
With the server frozen, the promotion gave its advice after 15 s. Once the server was back, a second run fenced the old fleet's archiver.
One fault showed: the archiver printed nothing through all three outages, since its store retried in silence. It now tells of each failed write.

## What stands in the way

- A promotion copies the state to the hosts, at about 120 MiB a second for three hosts on four cores. So the minute ends at about 7 GiB there. Beyond that it takes hosts that follow the archive as replicas.
- All bytes pass through one archiver and one standby.
- The pause waits for the slowest host. It was not tried beyond a hundred, nor on separate machines, and is in no model.
