# Two syncs side by side after the switch

**Decision.** A running store keeps `STORE`'s flag *in step* set while the way back is synced for each batch, and flat has each frame compared before it writes it. No note is synced.
**Holds:** in part. The flag is used only [beside a copy of the batch](one-sync.md), which replaces its renewal each second.
**Code:** `internal/store/in_step.go`, `backend/flat/preview.go`, and `IN_RECORD` in `test/spec/switch.pml`.

## The problem
After the switch one writer took 1,711 µs, against 851 on Pebble alone. Each batch synced a note, and only then wrote and synced flat ([storage-13](../bugs/storage/storage-13-back-after-a-power-loss.md)).
The real old program, that of f88932a2, must still take the host back alone after any power loss. So only what that program checks can be used.

It takes a mirror up if the mark does not show it to be behind, and one of three things holds: the mark vouches for it; `WITNESS` stands and `WITNESS.(n mod 2)` names exactly the sync number *n* that flat recovers; or `STORE` says *in step*.

## Options
| option | why not |
|---|---|
| Sync the note beside the batch (sketched: 1.3 to 1.8 times as fast) | Flat may recover *n* without note *n*, and the old program refuses. |
| Put the note in flat's frame (sketched) | The old program does not look there. |
| Sync only flat (sketched: 1.8 to 1.9) | The authority is not synced before the acknowledgement. |
| Sync an empty note for *n*+1 as soon as *n* is durable | It hides the sync from a lone writer only. A busy host still makes two in a row, and three in all. |
| Label frame *n* with *n*−1, and append the true label unsynced once note *n* is durable | During the next batch flat may recover *n*−1 or *n*, while note *n*+1 is being written. That takes three files, and there are two. |
| One label for a whole second of batches | The mark must then advance as slowly, and the old program would take a restored disk for a proven one. |
| **The flag of a clean stop** | Chosen. Every build clears it before it serves, so it ends with the run, as `WITNESS` does. |

The three in the middle were argued, and not built. With two files, note and batch must alternate, so no scheme of notes can overlap them.

## What the notes did, and what does it now
- **A last batch that is stored wrongly, and never read back.** The old program does not check a flagged mirror's last batch, so the model fails with `NO_PREVIEW`. Flat now runs its finished frame through the recovery's own
  decoder and checksums, and the store compares the result with the batch, before a byte is written. Later harm fails the frame's checksum. That also replaces flat's read-back of entries, its note in the runtime folder, and [its sums](sums-of-what-the-mirror-was-given.md).
- **A mirror that has lost its tail, or was put back alone.** The mark shows that exactly, as before. After a reboot the notes showed any loss of two batches or more. Now `STORE`'s sync number shows any loss that is a second old, even of one batch.
  Within that second the store is an old disk like any other, as it would be with flat as its authority. This is the one thing that was given up. On two volumes, where one really can be restored alone, the notes stay.
- **The writer can withdraw the witness however the mirror fails.** In one folder `STORE` is on the authority's disk. To clear the flag takes room, which the reserve keeps. If it fails, the write is not acknowledged, and the store stops.

The switch sets the flag in the same write that changes the roles, so the moment without a witness after a switch is gone, and so are the five syncs that began one.

## What it costs elsewhere
- `STORE` is replaced once a second while there are writes.
- f88932a2's *new* release takes the flag, with the authority at `STORE`'s very number, to mean that both backends are equal. If it starts after a crash in the first batch since `STORE` was written, with flat ahead, it reports a false mismatch.
  `afloat storage verify` clears that. This build allows for the batch. To send that batch to the authority first would have put two syncs in a row once a second.
- A start that cannot attach the mirror, and dies, leaves the authority two batches ahead. `WITNESS` outlived a take-up, and excused that. The flag does not, so a start now allows a mirror that lead whenever `STORE` has the authority's exact number, as a take-up leaves it.

## Also found
Each sync of a mirror evicted its file from the page cache. The marker that flat writes next then had to read its page from the device, before the acknowledgement. Files now leave the cache before a verification (`uncached.go`).

## What the model found
Two failures were the model's own: its start left the flag without attaching the mirror, and it lacked the check of `STORE`'s sync number, which refuses a mirror that is catching up. It then held in 30 million states, and rejects five broken variants.

## What it gained
[The results](../results/after-the-switch.md) have each run. Over Pebble alone, one writer went from 1.8 to 2.2 times as long to 1.14 to 1.26. The flag, the preview and the eviction were timed only together.
f88932a2's real old program went back after 96 power cuts on ext4 and xfs, and lost nothing. The control, whose flat files skip some syncs, loses a write.

The peak rose by half, and not to twice. Flat's log, Pebble's log and Pebble's flush write each byte 3.8 times, which for five hosts is about 1.9 GB/s. Only dropping one of the logs would cut that, and each is promised.
Two costs had never been timed. Flat's seal is 0.8% of the processor at flat's peak. The mirror's sums take 1.9 µs for a batch of one entry among 32 groups, and 80 ns for each further entry; flat no longer has them.

## What is left of a rollout's p99
A throwaway build logged every disk operation, election, start and stop, and a script matched them with the writes that took over 1.25 times the p99 at rest. These are percent of all writes, in one quiet run.

| | in a burst | generator late | `STORE` being replaced, as by a switch or a restart | Pebble's flush | elections and stops |
|---|---|---|---|---|---|
| at rest after the switch | 1.8 | | 0.1 | | |
| back | 0.8 | 0.2 | 0.6 | 0.4 | |
| forward | 0.1 | 0.1 | 0.1 | | 0.1 |

By step (`mainjob -steps`, one run, 3.25 ms at rest), draining had a p99 of 4.7 to 5.0 ms, switching 4.6, catching up 4.2 to 4.6, copying 4.3, restarting 3.4 to 4.1, verifying 3.5 and snapshots 3.2. So no one step stands out.
Two changes followed. A host that is about to switch no longer counts as fit, so that leaders do not leave followers late on the strength of its speed. And Pebble is not flushed and read straight after a switch back.
Neither was timed alone, and the three final runs were no better than those two. In them, resting after the switch was as slow as the rollout.

My guess is the disk: after the switch a write is twice the operations, and ten hosts share one virtual queue. It is not all of it. On tmpfs, one run still had 1.5 times the p99 after the switch, 1.6 forward and 1.8 back.
A run with a disk for each host would tell, and was not made.
