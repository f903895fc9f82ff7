# losses-8: with no free inode, a host on Pebble took no deletes, and under `--into` did not start

**Who found it.** A tester of storage (`storage/8`).

**The cause.** Spare inodes were only in the store's folder, and only for a start. Pebble needs a new file for each log, and for each start.

**The fix.** Each reserve of space has spare inodes beside it. The log of a running host may use a quarter of them. Snapshots get none, since there is one for each group, and they would use them up.

**What is left.** A program that takes each inode as it is freed exhausts those 16. Writes then wait, as before, and a start has its own.

**The cost.** 65 inodes beside a backend under `--into`.

**The test.** `TestPebbleOnAnotherVolumeGoesOnAndStartsWithNoFreeInode`.
