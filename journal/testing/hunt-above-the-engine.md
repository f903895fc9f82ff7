# A hunt above the engine

A fresh reader went through package `fleet`, the commands, the state machine of `kv`, the ledger and the runbook. No saved write was lost, and no answer was wrong.
What was found: [app-7](../bugs/app/app-7-a-backup-to-a-pipe.md), [app-8](../bugs/app/app-8-a-restore-onto-a-mount-point.md), [fleet-18](../bugs/fleet/fleet-18-a-restore-with-later-hosts.md), [fleet-19](../bugs/fleet/fleet-19-a-rollout-beside-a-hung-mirror.md),
[fleet-20](../bugs/fleet/fleet-20-a-recovery-that-is-cut-off.md), [fleet-21](../bugs/fleet/fleet-21-a-voter-that-is-not-placed.md) and [service-30](../bugs/service/service-30-certificates-for-no-time.md).

## What held

All ran on real processes, with groups of three and small stores, under clients that checked every answer. The scripts were not kept.

- **The ledger under power losses and full disks.** Three hosts each had the device of `tools/powercut`, with ext4 in one run and XFS in another. There were 106 cuts of one, two or all three hosts, also in starts, refills and rollouts,
  and 27 spells of full disks, some with a cut or a kill. None of 27,000 transfers was lost or booked twice, no book was damaged, and the fleet came back by itself each time.
- **Disasters in a rollout.** 31 runs stopped hosts during `forward` or `back`, just before the commit, or within 50 ms of its record. Then came a forced recovery, a replacement, or a restore of one host, one cell or all,
  from backups of before or after the rollout. Some of those commands were killed and run again. Every fleet then went back if it still could, forward, and through the commit, with equal checksums. Six of the runs had the ledger.
  A ledger's book that a recovery gave up was set aside with its later transfers.
- **ea7e7c7 beside this build.** Hosts changed their build at random, on both releases, with kills, reboots, empty disks and blackouts, under either build's commands. Each build verified and rolled back the other's stores, and imported its backups.
  Just after a reboot and a `storage verify` on ea7e7c7, the old release of both builds alike can refuse an offline rollback, since the mirror is not known to be complete.
- **Two operators.** About 200 pairs of commands of 17 kinds raced, or the first was killed or frozen past its lease, some on a fleet of both builds. No command hung, every group served after each pair, and `repair` finished what was left.
  Two runs ended early, when the last host of the cluster file had been retired. The runbook now says to keep that file current.
- A new host at a dead one's addresses replaced it.
- The table, snapshots and commands of `kv`'s state machine were only read.

## Refusals that were left as they are

A backup from before a group was moved cannot be recovered from while hosts that the group has left, and that were not restored, answer. Nor can one that is imported under a host id that was never in the group.
Both are refused, and [the page](../../docs/operating/backup.md) says to take new backups after a move.

## What earlier reviews had only read, or left

Each has a mend or a file here, but for these. A voter that is not placed, which driver-1 had left, is fleet-21. A repair does not count a host's memory, as [fleet-5](../bugs/fleet/fleet-5-a-repair-fills-a-host.md) shows.
A switch back that took 9.9 s on a short disk breaks no promise.
