# Brief and lasting shortages

**Problem.** The mirror was deleted at the first look that found the disk short, and nothing made it again. So another program that filled a 2 GiB disk for one second
closed the way back of a host with 40 MB of values (`scripts/storage/brief-spike.sh`). And one group of 600 MB on 2 GiB, only overwritten at 5 MB/s, was refused its migration
with 536 MiB free, and then 10,500 writes (`large-group.sh`). The benchmark showed neither, since its groups were equal and it waited for snapshots to end.

## When the mirror goes

| option | verdict |
|---|---|
| Let the mirror draw on the reserve | One flush or new log file of its backend takes as much as entries may use, and wears the reserve down. |
| Only a timer | On a disk that the host itself fills, writes would be refused for that long, although deleting the mirror would do. |
| A timer, cut short when entries have used half of their share of the reserve | Chosen. The mirror's write waits meanwhile, and the writer detaches it like any slow mirror. |

A large snapshot makes a shortage for as long as it is written, and until *both* backends have deleted the one before it. So the timer stands still then.
That is safe because writes are refused as soon as the mirror's own room would not restore the headroom, and then the timer always runs.

The way back returns by the same timer. STORE's bytes are frozen, so its flag for the way back now outlives the mirror. The wait doubles at each return,
since a mirror may be larger than its estimate, and a quota is not seen at all.

## One large group

Without any mirror it was refused writes too. A snapshot of 573 MiB at the budget's floor of 13 MB/s takes 44 s, in which the log grows by 220 MB. Each of those bytes counted
twice: as disk that was taken, and as room to keep for a snapshot that could not contain it. Now it counts once, a large snapshot begins earlier, and on a short disk
it gets the higher floor that a mirror brings. A migration no longer asks for twice the largest snapshot, which the host keeps room for anyway.

| `large-group.sh`, one run each, on a 32-core VM that others were loading | least free | writes refused | mirror |
|---|---|---|---|
| before | 342 MiB | 10,500 | never admitted |
| with the timer and the admission alone | 102 MiB | 0 | kept |
| with all of it, twice | 142 and 289 MiB | 0 | kept |
| the same, with entries as Pebble's own values | 200 MiB | 0 | kept |

## What failed

- The timer was first cut short by any use of the reserve, and the spike still cost the mirror: it brings on snapshots and reclaiming, which borrow from the reserve. Now only new entries count.
- The benchmark first aged its host at full speed, about 240 MB/s. Snapshots need 1.2 times the log's rate on top, which the volume did not have, so 8 GiB were full in the third round, and
  writes were refused. That is now a documented limit: nothing slows writes down for the sake of snapshots. Ageing runs at 51 MB/s, ten times the real load. The host then stored at most 5.8 GB.
- **`crowded` does not pass with that ageing.** The host went forward from 70% full, but lost its mirror after 48 s of dual-writing at 51 MB/s, and was then full again and again. Two logs used up the
  1 GB in which pressure rises in 9 s, too little for 2.4 GB of snapshots taken one at a time. The large group's snapshot had not begun when it ceased to fit; small ones may have kept taking its turn.
  With equal groups and no ageing (`-aged=false`), the whole cycle passed from 70% full, with no failed write.
  Untried remedies: pressure that follows the rate at which the disk fills, and letting the largest snapshot go first.

## Inodes, and a copied reserve

A disk without a free inode reports no free bytes, so the host says that it is full, and names inodes. It still cannot start there; a reserve of empty files would mend that, and was not built.
After `cp -a` on XFS the reserve had a length and no blocks, and the host could not restart on a full disk. Each start now allocates what the file lacks.
