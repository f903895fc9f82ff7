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

## Uneven groups on a crowded disk

With that ageing, `crowded` lost its mirror 40 s into dual-writing, and again after it had been made anew. Two logs take 105 MB/s of about 3.5 GB, and a file of either is free only
when *every* group has compacted past it. So 2.4 GB of snapshots must be written in under 30 s. A trace of the free space, of each snapshot, and of who spent the budget showed four reasons why they were not.

| what the trace showed | what changed |
|---|---|
| A group that was refused a snapshot lost its place, and whoever asked next got the turn. The large group had two snapshots while 26 of the 33 groups had none. | Of the groups that wait, the one with the oldest log goes next. |
| Each snapshot was taken to be as large as the largest, so they were written one at a time. One stream syncs three times a MiB, and made 50 to 190 MiB/s, whatever the budget allowed. | Each is admitted by its own size. Together they then made 200 to 280. |
| Pressure began 19 s after the writes, and 21 s before the disk was full. | It begins a minute before the log would fill the disk, and at most a store's size before. At the rate that Afloat is designed for, that is 0.6 GB, less than the other terms. |
| Verification of the attached mirror took 150 to 250 MiB/s of the budget, in bursts, and left a snapshot 14 to 50. | On a short disk it takes its smallest steps while snapshots are written, unless a switch is pending. |

| one run each, on a 32-core VM with a load of 20 to 65 from others | mirror | most stored while dual-writing, GB | bytes written for each of payload |
|---|---|---|---|
| before | lost twice | 7.18, which was all | 5.2 |
| with the first and third change, on a disk and in memory | lost in both | | |
| with the fourth too, one host, two runs on one disk | lost in both | | |
| with all four, first run | kept; 217 MiB were free at the least | 6.50 | 7.4 |
| with all four, second run | kept | 6.41 | 7.7 |

Both of the last two went through the whole cycle with no failed request. In each the mirror was detached twice for being slow. The benchmark now fails if the mirror was ever deleted: one that had been made again used to pass.

The slack is small, and the price is more snapshots. Near full pressure a small group takes three while the large one takes one, and they slow it. A least interval of a quarter, instead of an eighth, might mend that, and was not tried.
To stop the backends' own moving of entries while snapshots are written made no clear difference, and was left out.

## Inodes, and a copied reserve

A disk without a free inode reports no free bytes, so the host says that it is full, and names inodes. It could not start there, nor go back. Now the folder `SPARE` holds 64 empty files, which only a start and the
offline commands give up. A first form let a running host use them too. It then deleted its mirror after 20 s, for a shortage that the mirror had little part in.
After `cp -a` on XFS the reserve had a length and no blocks, and the host could not restart on a full disk. Each start now allocates what the file lacks.
