# The mirror

Figures are from `BenchmarkMigration` in `internal/store`, one run each, on a shared 32-core Xeon VM at a load average of 25 to 80.

## A ledger, not a queue of operations

A queue of the writer's batches needs a second path for when it overflows, and a third for the first copy, and the three must agree
about a cut that races them. I chose on paper to have one. The writer keeps each group's net change: its state, its last index and
its lowest cut. One function, `mend`, turns that into an update. The newest entries ride along as a cache, so an overflow costs a read.

The trap in it: a batch is visible in the authority before the ledger hears of it. A copier that read new entries onto the old log
would leave a mirror that ends in the right term and begins in the wrong one, and comparing terms after a crash would keep it. So
the writer announces a rewrite before it applies it, and the copier checks after each read.

## Reading the authority once

Reading both sides again for verification makes four transfers of the data. But the copy has just read the authority, so its
digests are kept, and only the mirror is read again. For 1 GiB on a 100 MiB/s disk (`-store-mib 1024`), 67 s became 49 on the quota, and
61 s became 47 on the queue; the second runs also had the budget's new step. Entries that came through the cache were never read
from the authority, so for those both sides are. So they are after a restart, and for `Verify`.

## Verifying each write at once: a wrong guess

With 4,000 groups at 50,000 writes/s (`-groups 4000 -writes 50000 -store-mib 1024`, on tmpfs), the passes before a switch did not
get smaller. I guessed that late reads were the cost, and had groups that were verified to their end stay so, write by write (25a5915).
It was worse: one seek for each write starved the pass, which was losing ground when I stopped it after 55 s. Without it, side by side, the
switch came after 31 s. The real cause was in the budget: see point 4 of [io-budget.md](io-budget.md).

At that load it is still not good. The holds were 32 and 116 ms, and the way back took 41 s. At 10,000 writes/s they were 8 and 12 ms, and 1.5 s.

## No verdict is kept across a restart

This was later reversed: see [way-back.md](way-back.md).

Keeping them would let a host that has just restarted go back in a second, instead of after reading both backends. But a stopped
store is when files get copied, restored and edited, and a kept verdict would switch to whatever they had become. A running host
goes back in 0.2 s at 5 GB; a restarted one regains that in the background. An offline rollback always pays for the full read, which
on a 100 MiB/s disk is at least 95 s for 5 GB.

## A failed write is not a mismatch, and not a reason to reopen

After a failed sync the kernel goes on showing pages that it did not write, so reading back proves nothing. Such a mirror is
deleted and made afresh. A mismatch is the opposite case: copying again would hide it, so it waits for the operator. The failure test
showed that the two can be confused. Pebble reports a failed background write by failing the next read, which stopped a
migration for good. A read that fails is now followed by a sync, to tell which it is.

## Do the tests bite?

I planted twenty faults, one at a time: a missing sync, a skipped comparison, a counter of the mark ignored. Seventeen were
caught. The three that were not (no sync of the folder at a start, a mirror trusted after a failed sync, a switch decided just after
the writer had stopped waiting) have tests now (58ffde1).
