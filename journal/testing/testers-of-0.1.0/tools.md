# The operator's tools, at be779b72 (the code of 0.1.0)

Eight finds, worst first. None is among the known bugs, though 3 was a lead in `restore/REPORT.md`. No live fleet lost a write or answered wrongly. I saw the symptoms, and read the causes.

All scripts need root, and run in namespaces that have only loopback.
- 2, 3, 6, 7 and 8 need `weed` (conda-forge's `seaweedfs`) in the PATH. Give concurrent runs values of `BASE_PORT` that are 200 apart, since `weed` names sockets in /tmp by port.
- 1, 4 and 5 need `etcd` and the programs of `make test-kubernetes`. They lay one file over `test/e2e`, and run `bin/afloat` under that control plane and its stand-in for the kubelets. No real kubelet ran.

| script | takes | breaks | showed | control passed |
|---|---|---|---|---|
| 6 | a handler's panic | 207, 825, 492; the purpose of 495 | 3 of 3 | 1 of 1 |
| 8 | a handler that hangs | 499, 812, 831 | 3 of 3 | 1 of 1 |
| 1 | plain use | 960, 956 | 2 of 2 | 2 of 2 |
| 2 | no restorable cut, and a restart of the archiver | 812, 830, 835 | 2 of 2 | 1 of 1 |
| 7 | a stalled bucket, and disks with little slack | 494, 843 | 5 of 5 | 3 of 3; a fourth, on smaller disks, did not set up |
| 3 | a wrong key | 496 | 3 of 3 | 1 of 1 |
| 4 | two pods down, and a rolling restart | 788, 958 (their purpose) | 2 of 2 | 1 of 1 |
| 5 | a lost anchor volume | 958 | 2 of 2 | 1 of 1 |

## 6. One stopped group stops the archive of every group

One payment panics in its handler, which stops group 1. The other groups serve on, but the archiver stores no further cut, not even an inconsistent one. When the fleet is then lost, **the last cut has 0 of 11 payments that other groups had acknowledged 20 s before.** By the code this lasts until a fixed build is rolled out. The lag rises, but no group is named as the cause.

**Cause.** A stopped replica still votes, so the group has a quorum and is not put in `behind` (fleet/archive.go:280). But it is no source of log (internal/replica/archive.go:88), so `copyLogs` fails the whole cut (fleet/archive_log.go:62).

**Fix.** Leave behind a group that has no source, as one without a quorum. Better, hold it at its last applied entry: it has answered nothing later, so the cut can stay restorable.

## 8. After a handler hangs, every cut is called restorable, and none is

One payment loops in its handler. The archiver goes on printing "can be restored", and `archive check --key` passes and names the newest cut. **`afloat restore` of that cut prints "Reading cut 9" and hangs**, naming no group or entry; I ended it after 60 s. By the code, the standby and `promote` hang in the same way, and the lag stays normal. Only a cut from before that payment, or a fixed build with `--any-program`, can be restored.

**Cause.** The archive takes committed entries that no replica has applied (`AwaitLog`, internal/replica/archive.go). `replay.Program` has no watchdog (replay/apply.go).

**Fix.** Count a cut as restorable only up to what some replica has applied, as in 6. Have the applier report progress, and name the entry on which it is stuck.

## 1. The printed steps for adding anchors wedge the StatefulSet

Run `delete statefulset afloat --cascade=orphan`, and apply with the patch. Both succeed, and the set shows 5/5. **No pod gets an anchor.** After that `kubectl rollout restart` replaces nothing (one run), and **a deleted pod is not created again** (one run), so a drained node costs a replica until somebody mends the set.

**Cause.** The controller tries to add the new volume to the running pod `afloat-1`. The API server forbids that, and each sync ends at this error, before the other pods. It shows only in the set's events.

**Fix.** Have the steps delete the pods by hand, from 1 upwards, waiting for each to be ready (not tried), and test them. Or ship the second claim from the start.

## 2. A restart of the archiver resets the lag

A group has no quorum, and the lag is 65 s. The archiver is restarted. **The newest restorable cut is then 90 s old, and `afloat_archive_lag_seconds` is 25**, so neither alert's condition holds. An archiver that is restarted at least every two minutes, as when it runs out of memory in its snapshots, would never page (by the rule's `for: 1m`).

**Cause.** `restorable` starts as `time.Now()` (fleet/archive.go:88). **Fix:** start from the archive's last restorable cut. If there is none, start from its first cut.

## 7. A bucket that stalls during the snapshots stops writes

Three hosts hold 150 MB on disks of 700 MiB, and clients overwrite it at 25 MB/s. The bucket is frozen just after the first cut. **About 3,000 writes get `DISKFULL`, over 15 to 20 s, and for 10 s of those all do.** With the same stall after the snapshots, none is refused (one run, at 600 MiB and 20 MB/s). It takes a disk with less slack than about 30 s of log.

**Cause.** The archiver stops reading a group's snapshot while it waits for the bucket (`Pack.add`). That replica takes no other snapshot meanwhile (internal/replica/backup.go:19), so it cannot drop log, whatever the pressure. Only the timer at fleet/backup.go:367 ends this, after 30 s.
**The proposed fix for restore/5, to stop that timer during an upload, would make this last longer.** By the code, a frozen archiver holds a replica for two minutes, and a slow bucket for the whole upload.

**Fix.** Have the host cancel a backup's stream when its disk is under pressure, or spool the snapshot at the archiver.

## 3. `promote` fences the archive before it finds a wrong key

The standby is current, so the checks decrypt nothing. A cut arrives while the operator reads the question. `promote` **fences the archive for good, and then fails** with "none of the private keys opens it". The live fleet's archiver exits. A rerun with the right key should finish it (read).
Seen once, without a script: it also fences before it refuses a host with "too little free space for the mirror".

**Cause.** `Copy.Update` returns at once for the same cut (timeline/copy.go:167). `PlanRestore` does not look at space. **Fix:** open one object under the last cut's keys, and check the space, in `prepare`.

## 4. With two pods down, a rolling restart takes a third

Two pods are down, as with one zone of three, and the fleet serves. `kubectl rollout restart`, the printed step for new certificates, deletes pod 5 at once. A new image takes the same path. **All 64 groups lose their quorum, and are still down 45 s later**, since the new pod is unproven.

**Cause.** With `podManagementPolicy: Parallel` (hosts.yaml:11), an update does not wait for pods of lower ordinals, and it never obeys the disruption budget. **Fix:** use `updateStrategy: OnDelete`, and replace pods by eviction.

## 5. A pod whose anchor volume is lost never starts

kubernetes.md says that a host whose volume is lost is refilled, and needs `host accept`. With a lost anchor volume the host fails at every start, and `host accept` cannot reach it. The error asks for two empty files, but the image has no shell, and I saw no `afloat` command that makes them. The anchors' claims are excluded from Velero, so by reading, a restore of the namespace leaves all five pods like that.

**Fix.** Print steps that work: a helper pod that mounts the claim, or deleting both of that pod's claims.

## What held

| area | what I ran |
|---|---|
| an encrypted archive on SeaweedFS 4.18 (`torture.py`) | Two runs, with five and three replicas: partitions among hosts and from the archiver, kills, grows, pruning, and a link to the bucket that drops and delays requests. All 22 restores and 2 promotions had every earlier write, and no later one. |
| S3 | 1,920 cuts in one listing; a prefix with spaces, `+`, `&`, `%` and `é`; a bucket's root; 60 races of conditional writes |
| full disks | the backups' folder; a standby's folder; all hosts, during a backup and an archive; the new hosts of a restore and of a promotion, with a rerun |
| the Debian package, in a chroot, with TLS and a root-owned `lost+found` | install, v1 to v2, an upgrade and its rollout, restarts, an emptied machine, a restore from an archive |
| Kubernetes | a new image under checked load; `rollout commit` and `rollout restart` from the operator's pod; a lost data volume |

## Leads

- Seen: in the operator's pod, `afloat backup --to /tmp/b` fails on the read-only root. The pod has no volume for a backup or for `TMPDIR`, and the image has no root certificates for S3. So the recipe has no way to back up the fleet, archive or restore.
- Seen: a standby that is restarted exits at one failed request to the bucket, even with a whole folder. By the code, so does the archiver.
- Seen: at a space pressure near 0.9, a healthy archive had two gaps in 70 s. With large groups it may never get a restorable cut.
- Read: if the promoted fleet is out of reach when `promote` is rerun after `--no-fence`, the folder moves to a later cut, and later reruns refuse without `--cut`.
- Read: `planCopies` finds the application's own groups from index `len(dir.Groups)` of the last cut. Just after a `grow` it skips some, and drops them if their hosts are absent.
- Not tried: S3 over TLS, a rotation of keys, the tar archive, real systemd, and hosts of 0.0.6.
