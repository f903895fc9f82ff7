# Finds of the tester of fixes, at 7ee3c45d6

Run each script from the project's root after `make build`.

## 1. A caught build's snapshots outlive it, and the former build serves them (wrong answers, lost deletes)

`1-a-caught-builds-snapshots-outlive-it.sh`: 3 of 3 runs (one with the real 0.1.0 as the former program), and twice more in a first draft. Promises 13, 15, 134.

**What shows.** This is `trust/10`, carried on to the remedy of a6d58657. `rollout restart` catches a faulty file, all hosts crash and start on it, and they rightly wait. The operator puts the former program back, as status and the docs say. All three hosts are then admitted, status exits with 0, and 20 of 20 keys that had been deleted *before the faulty file was installed* are back, for good.

**Cause.** While it waits, the caught build replays the log with its fault, and stores a snapshot of that state within about 7 s, with no client: the replayed deletes set `freed`, and `weighed` asks for a snapshot with `dropLog` (internal/replica/compaction.go). `keepsTrustedSnapshot` (probation.go) puts snapshots off only below protocol level 3. The former build finds its store `Tainted`, has no trusted peer to refill from, admits itself as a last resort, and the equally wrong replicas agree. The log that gave the right state was whole until that snapshot. It needs only a delete in the log, and a log of some MB that is larger than the state. A snapshot that was merely due at the crash should do the same (not tried).

**Control.** `CONTROL=1` puts the former file back before the hosts start: every answer is right. So it is with a log too small for a snapshot.

**Sketch.** Let `keepsTrustedSnapshot` hold at every level, at least while the build is not admitted. A host could also apply nothing on a build that its own note or its directory calls caught, which would protect state machines on disk too (those were not tried).

## 2. An archiver that is back 8 s late misses that the fleet went back (lost writes)

`2-a-late-archiver-misses-the-loss.sh`. Promises 15 and 490, and "The archiver notices at its next cut" in docs/operating/archive.md. The internals do say that a compacted place is missed; the manual and the known issues do not, and it takes very little.

**What shows.** All disks are put back, and the archiver is down for the same event. Clients write 3 MB and delete one key. The archiver starts 8 s later, gives no alarm, takes new snapshots, and the newest cut lacks the write that it had. The fleet serves the old value.

**Cause.** A restarted host keeps no log for the archive until an archiver has called (`keepsForArchiveUntil` is 0). Three quiet seconds after a delete, it takes a snapshot with `dropLog`. The archiver then gets `Gap` and not `Differs`, and takes that for an ordinary gap. Any busy group should get there by plain compaction too.

**Control.** `CONTROL=1` leaves out the delete, and the fleet is fenced.

**Sketch.** An election after a reboot skips millions of terms, so the archived entry's term may be enough: keep the index at which each recent term began past compaction. Or have a host that was archived keep its log for the first five minutes after a start.

## 3. Beside one host of 0.1.0, the archiver fences the fleet and says that it has not (outage, wrong remedy)

`3-not-fenced-but-fenced.sh`. The remedy that the archiver prints does not work.

**What shows.** Hosts 1 and 2 are new, host 3 is of 0.1.0, and all disks are put back. The archiver says "archive to a new place to give them up. The fleet is not fenced". But hosts 1 and 2 have the order, and no host serves, also after that remedy and after restarts. Clients mostly get "no leader with a quorum".

**Cause.** `sendFence` tells every host before it fails for `tooOld` (or for silent hosts), and `stopIfWentBack` words every error as "not fenced", with no mention of `fence --undo`.

**Control.** `CONTROL=1` has three new hosts: the message names `fence --undo`, and that works.

## 4. `Host.Init` refuses a second cluster that shares an anchor's folder (new in 7b679a4a; minor)

`4-a-shared-anchor-refuses-init.sh`. Promise 712, "Several hosts can share one".

**What shows.** Two clusters of the library have a host 1, and one folder for anchors. The second's `Init` fails with `ErrExists`, and names the *live* first cluster's `host-1-*.store` for deletion. A program that takes `ErrExists` for success goes on with no cluster. `afloat init` and `afloat restore` are not affected.

**Cause.** `FormerStore` matches `host-N-*.store` of any cluster, and any store's folder.

**Control.** `CONTROL=1` gives the second cluster a folder of its own.

## Leads, seen once or only read

- The check of `/etc/fstab` passes if the mount point is bind-mounted onto itself, which is what systemd's `ReadWritePaths=/data` should do. With a hand-made bind mount, `afloat init` founded a cluster beneath the missing volume. Not tried under systemd; the shipped unit's own store has `RequiresMountsFor`.
- It refuses a store on its own mounted volume (`/mnt/data`) if an entry above that (`/mnt`, `nofail`) is not mounted. Seen once.
- Bolt salvaged once after a bad sector in a page that held the write before the last, and lost 24 keys of a sole voter. 75 more such sectors were all repaired. A third batch may have followed.
- Read only: the archiver compares nothing if the disks go back to before a forced recovery (`Incarnation` differs), nor for a group that the old directory lacks.
- Read only: `witnessOf` comes before `knowsCaught`, so a host that passed as its own canary at the same time admits the build for others while the catcher is down. The directory's list of caught builds is cleaned only at a later halt.
