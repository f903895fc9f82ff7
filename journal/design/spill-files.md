# Pebble's large batches are written once

**Decision.** In a store of format 2, the entries of a batch of 256 KiB or more go to a spill file, and Pebble gets pointers. Runs of several entries begin with that format too, and no longer wait for protocol level 3.
**Holds.** Yes.
**Code.** `backend/pebble/spill.go` and `spill_sweep.go`. [The format](../../docs/internals/formats/pebble.md#spill-files) is in the manual.

## The roofline

The disk of the 32-core machine takes about 2 GB/s. A write of 256 bytes is about 290 in a log, on five replicas: 1,450 bytes for each time that it is written.

| | times written | the disk allows, thousand/s | measured before |
|---|---|---|---|
| flat | 1.1 | 1,250 | 1,207 |
| Pebble with runs: its log, then a flush | 2.2 | 630 | 657 |
| after the switch: Pebble with a key for each entry, and flat | 4.2 | 330 | 296 |

So every peak stood at the disk's limit, and no saving of processor time could reach 960,000 on Pebble, or 500,000 after the switch. Only fewer bytes could.

## Options

| option | why not, or why |
|---|---|
| Larger memtables, so that entries die before their flush | A host keeps hundreds of MB of log. [Measured](pebble-runs.md): 666 to 710 thousand, for four times the memory. |
| Ingest each large batch as a table | [Tried](pebble-runs.md). It takes three more syncs, and hung. |
| Sync the spill file beside Pebble's log, and not before | A crash could leave a pointer without its run, and Pebble cannot take a commit back. |
| Count each file's live bytes in `Apply` | It needs a table that a start must rebuild, and a cut must correct. The sweep reads all keys anyway. |
| **Spill, sync, commit; and let the sweep find the dead files** | Chosen. It costs one more sync in a row, for a batch that takes longer than that to write. |

A moved run's key is not read again under the lock, which without a block cache would keep `Apply` waiting for the disk. Only a base, a cut or an erasure can change it, and a count of the last two shows that.

## What it gains

Three alternating runs on a quiet 32-core EPYC VM, with `bench -for 3s -burst-gb 0`. Cells are thousands of writes a second, at µs of processor time for each. No write failed.

| `afloat-pebble` | 84267403 | with spill files |
|---|---|---|
| 32 groups, 256 bytes | 657 at 22.4, 614 at 19.7, 549 at 20.7 | 1,445 at 11.6, 1,117 at 13.7, 1,244 at 11.3 |
| 1,000 groups | 750 at 22.5, 582 at 25.8, 542 at 25.2 | 1,208 at 16.4, 939 at 18.5, 1,062 at 15.0 |
| 32 groups, 16 bytes | 3,820, 2,745, 3,235 | 4,821, 3,958, 4,711 |
| 32 groups, 64 KiB | 3.5, 3.0, 2.7 | 3.9, 3.3, 3.7 |

Bytes written for each of payload went from 2.17 to 1.11. A light load never spills, and is unchanged.

After the switch the peak is 887, 814 and 900 thousand at 14 to 15 µs, against 193, 268 and 289 at 44 to 70 for 4e5f285d, with no failed write and no detached mirror.
That is together with the other changes of format 2, and was not measured alone. It is more than 2 GB/s, so the disk takes a burst of 3 s faster than the roofline assumed. A sustained peak was not measured.

## What it costs

A mirror on Pebble reads a spilled batch back from the device, and no longer from a memtable. The peak before the switch was not timed. Damage to a run costs up to 64 KiB of entries, where it cost 16.
