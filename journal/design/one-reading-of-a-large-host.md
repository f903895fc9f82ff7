# A large host's snapshots are read once

**Decision.** In a rollout forward, the restore after the restart stands for the switch's reading of the shared snapshots.
**Holds:** yes.
**Code:** `internal/store/restore_reads.go`, and the `Boot` of the driver's order in `fleet/rollout.go`.

## Where the time went

`HOSTS=3 test/scripts/fleet/large-host.sh`: one host with 2.75 GB of values and 6.1 to 6.7 GB stored, on one core, 4 GiB of memory and 8 GiB of disk, at 1,250 writes a second. It begins on the real v1 of 4e5f285d.
Its cell has three hosts, since five need more memory than we had. These are single runs on a 32-core Xeon VM whose disk seven others were loading. Every answer was right.

| seconds | forward, before | after | back, before | after | forward again, before | after |
|---|---|---|---|---|---|---|
| waiting for a peer that was behind | 18 | 0 | | | | |
| snapshots on the old release | 22 | 3 | | | 3 | 0 |
| the restart, which restores every snapshot | 18 | 17 | 18 | 23 | 20 | 17 |
| snapshots again | 55 | 0 | | | | |
| **the switch, which reads every snapshot** | 32 | **1** | 32 | 68 | 44 | **1** |
| comparing with the peers | 4 | 4 | 5 | 5 | 4 | 5 |
| in all; the aim is 120 | 151 | 25 | 56 | 96 | 71 | 23 |

Only the bold row is this change's. The first run began while the host was still behind with the fill, so its logs were long again after its snapshots. The script now waits for that.
In the second run the full disk had made the host take its snapshots during that wait. So neither shows a first rollout from a long log, which adds the 22 s. Going back has not changed, and differs by the neighbours' noise, which the budget yields to.

A third run, with [the later changes](stragglers.md#with-it), began with 7.2 GB stored, and took 34, 59 and 27 s. Of the first, 15 were snapshots.

**The limit.** One core hashes 2.75 GB in about 2.5 s, and this volume read 200 MB/s when nothing paced it. So one reading takes 14 s, the comparison 2.5, and a rollout without snapshots to write 17. It now takes 23.
During the restore the core was busy for 70% of the time, over a third of that in the kernel. During the switch it had been idle for half of it, waiting for the budget.

## Options

| option | verdict |
|---|---|
| Do not read shared snapshots at a switch | That was [storage-47](../bugs/storage/storage-47-shared-snapshots-at-a-switch.md). |
| Count any restore of the last few minutes | An operator's switch would then rest on a reading from before it was asked for, by a rule of thumb. |
| Order the migration before the host has caught up | It would have to be called off for a release that never does, and its pass would race the restores for the same files. |
| **The driver says which start it has made for this switch** | Chosen. The rollout was asked for before that start, so the rule stands. The reading is older than the order by the time of one catch-up, which is less than a paced pass took. |

A start on probation empties the page cache of each snapshot before it restores it, so the bytes come from the device. The restore checks each chunk's checksum and the SHA-256, as the pass does, or [a quick sum that was kept beside it](loading.md).
A restore counts once, for a file that both backends name, and not after any further command such as a pause. Snapshots of one chunk are left out, since a dense host would open 100,000 files once more for nothing.

## Going back still reads twice

There the switch comes first, and the old program's restore follows. Damage to a shared snapshot does not stop that switch, so leaving the reading out would save 32 to 68 s and change no outcome of the switch itself.
But it is the last moment at which the host can mend such a snapshot from its own memory. That was not given up.
The reading is now [done ahead of the turn, or unpaced](fewer-readings.md).
