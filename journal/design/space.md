# Room on the disk

**Problem.** A full disk stopped its host, and the host could not start again, roll back or drop its mirror. A migration that three hosts had accepted
killed two of them 36 s after the switch. And a host stored far more than it had to: 2.4 GB of values that were only overwritten levelled off at 7.2 GB.

## Outliving a full disk

A backend whose write has failed is finished, and Pebble cannot even open without writing. I weighed three ways on paper, and built the third.

| option | why not |
|---|---|
| Close the backend after `ENOSPC`, and open it again | Until it opens there is nothing to read from, and Pebble needs room to open. |
| Have each backend preallocate its files | Each backend, and everybody else's, must get it right. Pebble's flushes and manifests cannot be foreseen. |
| A reserve file, below the backends | Chosen. The backends never see the error. It does nothing for bolt, which does its own I/O. |

The reserve is given up in 2 MiB pieces, each just before the write that needs it, so that a program which is still filling the disk gets little of it.

**A full follower is sent nothing** while its group can do without it. Feeding it until it can take no more would be simpler, but it would then have no room for
the snapshot that ends its trouble, even after the data was deleted. The price is that reads on it fail until it has caught up.

**Deletes are weighed.** Only the state machine knows what a delete freed. A snapshot on a timer after any delete would cost 40 MB/s on a host of 2.4 GB with a timer of a minute.
A method for the state's size would burden every application. So the replica has the state written to a counter, at most 1 MiB for each second that passes.

**What failed.**
- The writer first waited for room inside the backend. Pebble holds a lock there, so reads of the log and reclaiming waited too. Now a batch that does not fit stays in the queue.
- The reserve's wanted size doubled on a full disk. Every allowance then looked used up, and the snapshot after a delete never came. It now grows only into room that there is.
- A reserve of twice a small store was too little for Pebble to start after a crash in mid-flush, in 14 of 100 runs. It is four times now, and 200 of 200 pass.
- A leader refused one more write after room had returned, since it looked at its own fitness of the round before. I blamed Pebble's sweeps, and then snapshots that borrow from the reserve, before I read which line of the test had failed.

## Storing less

All groups share one log, and a file of it is free only when the *slowest* group has compacted past it. So the log on disk is a whole interval long, not half of one.
With a snapshot after *k* times the state's size in new log, a host stores 1 + *k* times its data, and writes 1 + 1/*k* times its log. Two things made the old figure worse than that:

- Replicas spread their snapshots over intervals from 1 to 1.5, so the space followed 1.5 and the writes 1.25. The spread is now 8%.
- The log that was kept behind a snapshot stayed until the next one. Now a replica keeps its *newest* log, so the old goes as new comes, and it adds nothing at the peak.

Measured with one host of 33 replicas on ext4 in memory, overwriting values of 4,000 bytes 2,500 times a second; one run each, on a machine that others were loading.
Bytes written are the kernel's count for the process. Syncs are so quick there that few entries share one, so the log alone costs about 2 in partly filled pages.

| *k*, with 300 MB of values on flat | log on disk at its peak, MB | bytes written for each of payload |
|---|---|---|
| 0.42 | 239 | 4.5 |
| 0.84 (kept) | 343 | 3.3 |
| 1.68 | 577 | 2.5 |

About 130 MB of each is files that are part full or kept for reuse. 0.84 is the most that keeps 2.4 GB of values under 5 GB, with the reserve and a snapshot being written.
Its snapshots cost 1.25 bytes for each of payload, against 0.8 before: that is the price of a third less disk.

**A mirror holds on to old snapshots** until it has the new ones. After a migration all groups compact at about the same time, and the mirror took none of
their snapshots until it had verified the first ones: 1 GB more at the peak. On a short disk that fed on itself, since less room brought on more snapshots,
and a volume that was 70% full lost its mirror. Now the mirror links a new snapshot at once, and on a short disk snapshots wait for the mirror.
I first had verifying make way once a second, which gave the third row below; linking at once made that rule needless.

| 2.4 GB of values, default settings | peak on disk, GB | bytes written for each of payload |
|---|---|---|
| flat alone (5,000 writes a second) | 4.82 | 2.9 |
| Pebble and flat, before that change | 8.11 | 5.2 |
| after it | 6.97 | 4.7 to 5.3 |
| as it is now, with Pebble writing each entry once | 7.27 | 3.5 over the first interval; 5.4 over two |

In the first three rows Pebble still wrote each entry twice. In the last, the second round of snapshots came with some 8 GB of other writing, which I have not traced;
I suspected Pebble of moving runs. A later count by kind of file, on tmpfs at 5,000 writes of 4,000 bytes a second, did not bear that out: over four rounds it moved 3 MB, and the host wrote
3.8 bytes a byte. Of those, 1.5 were Pebble's log, which grows ahead in zeros after a batch of less than a page. That count leaves out the file system's own writes. On an 8 GiB volume that was 70% full at the start, the same host went forward, dual-wrote 3.7 GB
at 3.9 bytes a byte, went back and forward, and dropped its mirror. It never had under 367 MB free, and refused nothing.
