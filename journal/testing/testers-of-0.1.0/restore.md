# Backups, archives, standbys and recovery at 23a0a9ec

Ten finds, worst first. None is on the list of known bugs. Each script runs real processes, and every control passed.
Scripts 1 and 2 build later versions of `examples/payments` by the manual's steps; the library and `afloat` are unchanged. I saw the symptoms, and read the causes.

| | takes | breaks | showed | control |
|---|---|---|---|---|
| 1 | plain use | 490, 499, 15 | 4 of 4; promotion 3 of 3 | the archive begins after the rollouts |
| 2 | plain use | 499, 492, 831 | 4 of 4 | the same |
| 3 | a recovery and one slow clock | 15, 16, 862 | 5 of 5 | a right clock |
| 4 | a recovery and one fast clock | 142, 730, 862 | 5 of 5 | a right clock |
| 5 | a narrow link | 825, 491 | 2 of 2 | `--patience 5m` |
| 6 | a wrong `--from` | 497 | 4 of 4 | no wrong `--from` |
| 7 | one wrong byte | 497 | 3 of 3 | the byte is in a group's file |
| 8 | a pause longer than `--keep` | 491, 492, 838 | 5 of 5 | a shorter pause |
| 9 | a shared folder | 15 | 4 of 4 | a folder of its own |
| 10 | plain use | 824 | 4 of 4 | a restore from an archive |

## 1. `restore` and `promote` succeed with wrong balances

Remove the switch `fee` as docs/building/kit-operations.md:55 says: commit a level that has the rule, then ship a build without the declaration. The live fleet stays right, and `archive check` passes.
A restore of the newest cut exits with 0 and is healthy, but **21 of 22 balances are wrong, and they add up to 2**. A promotion has 15 wrong, which add up to -34.

**Cause.** The program is held only against the builds that served *at the cut* (fleet/archive/timeline/apply.go:117). It then applies all the log since the last snapshots, which earlier builds ran. A rollout does not renew those (fleet/archive_snapshots.go:45).
By the code, that log spans up to 85 minutes in a small fleet, and up to `--keep` in a large one. A standby that keeps up never takes new snapshots (read.go:65), and holds up to 256 KiB, or a quarter of a group, unapplied for any time (apply.go:95).
Read only: line 72 of that page, "later builds need not read the old form", has the same flaw.

**Fix.** Renew all snapshots when a cut's programs or levels change, and have standbys take them. Refuse a program that did not run the log that it is given.

## 2. After `MinLevel` is raised, no build can restore new cuts

Follow "Deleting old code" in shipping-an-upgrade.md, taking the snapshots host by host, and commit a build with `Level: 3, MinLevel: 2`. `archive check` says that the newest cut can be restored.
The new build refuses the archive's snapshots of level 1. The old build refuses level 3, even with `--any-program`. `promote` fails too. The page's `afloat replay` check does show it.

**Cause and fix:** as in 1.

## 3. Payments made after a forced recovery vanish

The survivor has missed one payment, and restarts with a clock that is an hour slow. After `group recover`, 20 new payments are acknowledged. After `repair` and `reopen`, **the payer has paid 2,000 cents and the shop has 0**. Nothing is on its way, and status is healthy.

**Cause.** Only the clock keeps a recovered sender from reusing message numbers (kit/internal/state/message.go:118), and its one voter's clock is the group's time. The receiver drops the new messages as duplicates (line 271).

**Fix.** Let the number leap in the recovery's snapshot, as moves do with their floor, or raise it above every receiver's mark before the group serves.

## 4. One fast clock and a recovery fire the whole fleet's timers

One host of seven runs with `-skew 200h`, which does no harm until it is a recovery's survivor. After some payments, `repair` and `reopen`, **all 40 holds of a day have lapsed, 29 of them in groups that never lost their quorum.** A capture gets "no such hold".
A known issue needs a majority of wrong clocks; this needs one.

**Cause.** A lone voter's clock is the median, and each delivered message raises its receiver's time without a bound (message.go:211).

**Fix.** Have `group recover` hold the survivor's clock against the other hosts', or refuse timed writes until three voters are back. Bound how far a message can raise the time.

## 5. Over a narrow link, no restorable cut comes

Five hosts hold 400 MB, and a mock S3 server takes 32 Mbit/s and fails no request. After 240 s and over 900 MB of uploads there is no restorable cut. The archiver blames the hosts, "nothing has moved for 30s", and begins again. The control is done in 101 s.
A smaller trial, of 140 MB, finished after uploading 200.

**Cause.** The timer for a silent host (fleet/backup.go:367) runs on while that goroutine uploads a 16 MiB object. archive_log.go:121 stops it, but only for the log. Two uploads a host share the link, so by arithmetic 32 hosts need about 290 Mbit/s.

**Fix.** Stop the timer during the upload, limit the uploads, and keep the finished groups of a failed batch.

## 6. A standby overwrites its folder with another cluster's archive

It prints only "the standby has cut 2". The former data is gone, and `promote --no-fence` then serves the other cluster's values.

**Cause.** Only `promote` compares the clusters (cmd/afloat/promote.go:161), and not standby.go:108. **Fix:** refuse in `Copy.Update`.

## 7. One wrong byte makes `promote` delete the standby's data

With the archive lost and a wrong byte in `afloat-copy.json`, the refused promotion deletes every group's file. The known issue says that the files are kept.

**Cause.** `OpenCopy` calls `Clear` (timeline/copy.go:96). **Fix:** keep the files, and give the list a checksum and a second copy.

## 8. An archiver that returns late writes cuts that nothing reads

One archiver is frozen, and a second takes over and prunes. The first wakes, and the second is ended. The first reports restorable cuts, and the lag is 0.2 s. **A promotion has 0 of 50 writes that were 15 s old, and the archiver goes on past the fence.** The script uses `--keep 5s`; the default needs a pause of over a week.

**Cause.** Pruning frees the name after its last cut, and it looks for later cuts only after a failed write (fleet/archive.go:143). **Fix:** after a long pause, list the cuts first; and check that the last cut still exists.

## 9. Pruning deletes files that are not the archive's

`--to` accepts a folder whose `data/` has other files, and deletes those that begin with a low enough number, such as `12-2026-statements.csv`. Read only: in a bucket it reaches into subfolders too.

**Cause.** timeline/cut.go:115 takes any leading digits. **Fix:** match whole names, and refuse a new archive beside other files.

## 10. A backup of the kit is not one moment

A client pays in group 1, waits, and then pays in group 64. One restore had 220 first payments and 234 second ones.

**Cause.** A group passes the cut only when it is read, or gets a message (fleet/backup_host.go:115). **Fix:** correct backup.md, or pause the fleet as the archiver does.

## What held

Six clients recorded each write, on the Redis service and on payments. I tried 217 restores and promotions. Each had to have every earlier write and no later one, count a retry once, and add up to 0. Five did not pass: four that I put down to the first lead below, and one from before a `reopen`, which still needed it.

| beside the archive and backups | result |
|---|---|
| kills of one, two and all hosts; freezes; wiped disks; moves of replicas; read-only replicas | right |
| splits, also interrupted; a commit; v1 to v2 on Pebble, back and forward; recovery and repair | right |
| two archivers, killed and frozen; a killed standby; a short `--keep`; a rotation of keys; a fleet that was itself restored | right |
| restores interrupted by kills and reboots, onto three or four hosts, and then grown | right |
| payments restored from hosts' backups; an export of a kit store | right; refused |
| a restore onto a host with a fast clock | no hold lapsed |

## Leads

- Seen: a restore onto **one** host that reboots fails on a rerun, since fleet/restore.go:246 reads the directory before it vouches. After the restore, a reboot leaves it leaderless.
- Seen once: after a restore from hosts' backups older than a split, the kit's leftover files make `grow` refuse, and status stays unhealthy.
- Read: a cut silently omits one of the application's own groups whose hosts answer without a replica, and the standby then deletes it (fleet/archive.go:269).
- Read: `promote` can fence before it finds a missing key, if the folder is current.
- Read: an archiver's clock that was once ahead misdates later cuts, so `--at` takes the wrong one.
- Read: `archive check` can name an inconsistent cut that lacks a snapshot.
- Not tried: a real S3 server, TLS, full disks, network partitions, and hosts of 0.0.6.
