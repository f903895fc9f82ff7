# One sync for a write: a copy of the batch beside the log

**Decision.** A store of format 2 syncs a copy of each batch beside its logs, in place of a stamp after them. The same copy lets the way back do without its notes and its stamp. A store keeps format 1, and its order of syncs, while 4e5f285d may take it over.
**Holds:** yes.
**Code:** `internal/store/copies.go`, `mend.go`, `sync_order.go`, `format.go` and `in_step.go`; `COPIES` in `test/spec/switch.pml`.

## The problem

A write waited for two syncs in a row, and after the switch for three. [The stamp](../bugs/storage/storage-51-a-lost-end-passes-for-a-torn-one.md) must follow the log's sync, since it says that the sync has ended.
That entry shows that one sync cannot *detect* damage to the last batch. It can *repair* it: a whole copy is put back, whether or not its batch was acknowledged, and a torn one was never acknowledged.

## Where the copy lies

| option | outcome |
|---|---|
| In the backend's `SYNCED`, so that its sync carries the last batch's stamp | A prototype. The store wrote into a backend's file, and each backend needed its own copy, so four syncs after the switch. A backend of a user's got nothing. |
| One pair of files for the store | Argued only. A stale take-up keeps the former authority for an undo, and the next start would have emptied its copies. |
| In the authority's folder | Argued only. The way back is for when that folder is lost, and would then have had no evidence for its own last batch. |
| **A pair for each authority, beside its folder** | Kept. One copy serves both logs. A copy proves the batch before it, and `Options.MinSequence` tells the backend so before it cuts its tail. |

Readers must see the batch too, or an export would be silently short. `mended` lays it over a read-only backend. A batch of over 128 KiB gets a stamp in the same file, one for both logs.

## The way back

| option | outcome |
|---|---|
| Copy for the authority, and the way back keeps its notes | Built, and is what a way back that does not preview still does: two syncs in a row, the note's and the log's. |
| **The flag in `STORE`, flat's preview, and the copy as the record of the last batch** | Kept. [The flag](syncs-after-the-switch.md) had been turned off because a mirror that was put back passed for a second. The copy shows that at once, so the renewal of `STORE` each second is deleted. |
| Give the mirror the batch after the copy is durable, and sync it after the acknowledgement | Argued only. It needs no preview, so it would suit Pebble. But until that sync the way back rests on the copy alone, and damage to that would pass for a torn write. A second copy mends that, at four syncs. |

So after going *back* to flat on release v2, with Pebble as the mirror, a write still waits for two syncs, until the host restarts on v1 or drops that mirror.

**Batches with a state** used to reach the mirror only after the authority's sync. Beside a copy they go at once, unless they cut or erase. To roll the authority forward from the mirror proved needless: a start nearly always finds the copy,
and otherwise the reconciler takes the batch back, at the price of copying a compacted group's log. A vote, a snapshot or a compaction after the switch now waits for one sync, not three. That was counted (`TestTheSyncsThatAWriteWaitsFor`), and not timed alone.

**The anchor** is written after the log and the copy, so it costs one sync. It cannot go beside them: an anchor that is ahead of the disk makes the store stale.

## Who may have format 2

The hard case is a new store. In a fleet that came from 4e5f285d it must be able to go back, and in a new fleet on v1 no floor ever rises to tell it that it need not.

| carrier | why not |
|---|---|
| The protocol floor alone | v1 never gets one sync. It stays as one of the ways. |
| A flag in the handshake, taken from the peer that a new store joins by | `Host.Join`, the fleet's `init` and an import give a store its cluster with no handshake. And one host that an operator has upgraded would pass that on, in the middle of a rollout. |
| An extension of the fleet's directory | None may be set below level 3, and a library's user has no directory. |
| A field of `Config` | A default must be right without it, and one flag too many would close the way back. |
| Drop the format at a clean stop | 4e5f285d could then take a store over except after a crash, which is when it is wanted. |
| **24 bits of the cluster's id** | Kept. The id is the one thing that every store is told, on every path, exactly once, and the fact is about the cluster's founding and never changes. |

That does put a meaning into an existing field, which the formats otherwise forbid. It changes no encoding, and 4e5f285d treats the id as before. The id keeps 40 random bits, and one in 2²⁴ of that build's ids has the pattern.
A fork's low bits are its check, so a restored fleet begins in format 1. The first pattern that was chosen turned out to be the simulator's own cluster id, which upgraded every seed.

## What it gains

Five replicas, 32 groups and 256 bytes, with `bench -rounds 1 -for 1200ms` on a 32-core EPYC VM. The commits before and after (48b7e131, and 85fadf81 as it was before a rebase) took turns three times.
**Only the first pair of runs was quiet.** The machine's processors waited for their host for 0.2, 4 and 51 s in the runs before, and for 1, 68 and 100 s in those after. "1 ms" is tmpfs, with that delay added to each sync.

| | stage | before | after |
|---|---|---|---|
| one writer with syncs of 1 ms, p50, ms | flat | 2.56, 2.54, 2.90 | 1.49, 1.74, 2.74 |
| | after the switch | 3.82, 4.00, 4.58 | 1.69, 2.08, 2.50 |
| | the same, with the copy but still with notes | | 2.80, 3.15, 3.78 |
| | Pebble | 2.69, 2.78, 2.98 | 1.55, 2.05, 2.78 |
| one writer on the real disk, p50, µs; the floor took 405 to 515 | flat | 931, 1,151, 1,463 | 891, 1,727, 1,199 |
| | after the switch | 1,751, 2,271, 2,831 | 1,199, 1,543, 1,479 |
| | Pebble | 1,055, 1,471, 1,703 | 1,011, 1,447, 2,415 |
| p99 at 1,250/s, ms | flat | 2.9, 3.2, 5.2 | 2.8, 8.4, 14.8 |
| | after the switch | 5.4, 7.4, 13.7 | 3.3, 6.8, 10.5 |
| | flat, on one core | 2.5, 2.9, 9.0 | 2.2, 6.0, 10.8 |
| | after the switch, on one core | 4.3, 4.9, 12.0 | 2.9, 7.8, 12.0 |
| | flat, at 500 disk operations a second | 89, 90, 88 | 94, 88, 89 |
| | after the switch, likewise | 97, 96, 98 | 96, 94, 91 |
| CPU a write at 1,250/s, µs | flat | 1,716, 1,876, 2,059 | 2,191, 2,474, 2,609 |
| | after the switch | 2,747, 2,995, 2,707 | 3,227, 2,926, 2,789 |
| | flat, on one core | 1,229, 1,334, 1,472 | 1,263, 1,377, 1,351 |
| peak, thousand/s | flat | 1,010, 1,070, 806 | 1,236, 594, 776 |
| | after the switch | 271, 207, 180, two with failed writes | 382, 293, 233, none failed |
| | Pebble | 742, 665, 402 | 693, 463, 379 |

On four cores of another, busy machine, with syncs of 1 ms and only the format changed, flat went from 2.46 and 2.53 ms to 1.39, 1.43 and 1.47. After the switch it went from 3.74 and 3.76 to 2.59 to 2.67 with the copy alone, and to 1.50, 1.52 and 1.63 with the flag too.
The third run of format 1 printed nothing there, which was not traced.

So the copy alone takes one sync off a write at each stage, and the flag with the preview takes off another after the switch. What it does not gain:

- **On a disk that syncs in 0.2 ms the gain at rest is only 4%.** My guess is that the device's flushes do not overlap, and that waking a second thread costs some of the rest. That was not measured.
- **It costs about a quarter more CPU at a low rate** where cores are idle, for that thread. On one core it costs 3% or less. To write and sync the copy in one system call was suggested, and not tried.
- **At 500 operations a second nothing changes.** There are as many syncs as before at rest, and the wait is for the quota.

TLS, and a whole rollout's p99, were not timed for this change alone.

## What the checks found

- **The model** first failed for a way back whose witness began after its last batch, which neither a copy nor a stamp then covered. So `bearWitness` stamps it. It holds with two writes. With three it needs over 12 GB, and was not finished.
- **`store verify`** took a way back that had lost three batches for one that merely lags, since it knew only of `WITNESS`.
- **The power cuts with the real 4e5f285d** had been failing, unnoticed, since flat stopped previewing: [the workload was at fault](../testing/changed-checks-sync.md). Its old program now goes back after 24 of 40 cuts on ext4 and on XFS, which is each time that it is tried, and so does today's in format 2.
  With the last write zeroed, format 1 noticed 24 of 24. Format 2 mended 18 and noticed 6, and lost 8 of 8 once the copies were emptied too.
- One run on XFS hung in Go's collector, in a read-only opening of Pebble, while its cgroup was at its memory limit. It passed with memory to spare. The cause was not traced.
- An independent check of the promises found a moment after each switch in format 1 in which a power loss closed the way back. It was older than this work. The switch now sets the flag until `WITNESS` stands, for one more write of `STORE`.
