# The check of the second format

[The rig](../../test/promises/README.md) ran with the new seed 55893 on five commits, from 0b1480ef to 39770705, while others still pushed. Whoever ran it wrote none of the product's code.

**It saw no lost write and no wrong value in 2,763,551 answers. It found one gap in the way back, which is mended.**
It was not a whole run: 37 of the 121 stages ran, and only three of those on the last commit. So it does not show that every promise holds.

Without the controls there were 45 runs, with 534 power losses of a host. Of the answers, 522,887 were the read-back. Besides, 444,868 attempts were refused, and 90,710 had no known outcome.
Two or three stages shared four cores, at a load average of 70 to 480, and the rig recorded stalls of up to 1.2 s. A limit of time that was kept there was kept. One that was missed is undecided.

## What broke

1. **The old program refused a host that had lost power just after its switch (182). Mended in af5e442c.** In format 1, `STORE` named Pebble some syncs before `WITNESS` vouched for flat.
   The real program of 4e5f285d then said that the mirror was not known to be complete. It changed nothing, and the host served again on the new release.
   `earlier-alone` met that in one of its three tries. A copy of its first loop, `earlier-instant`, which is not in the tree, tried twelve times more within 20 ms of the switch.
   Together, 3 of 15 tries were refused before the fix, and none of 15 after it. So few prove little, and the fix has a test of its own that fails without it.
   My first guess was that format 2 had brought the gap. The store's author showed that it is older, so the last check had missed it by chance.
2. **Long pipelines at kv's level 2 (114, 115). Undecided.** Six pipelines of go-redis, of 316 to 376 commands, outlasted its 5 s, and ended unknown. No counter was wrong.
   Below level 3 a slot's commands commit one by one, and [the last check](check-of-the-take-up.md) saw the same at level 1. The same faults at level 4 gave no error. It needs a quiet run.
3. **`wrong-payments` said that more than the canary was touched (134). The hosts' logs refute that.** The rig had judged a single status, at a load average of 480. The stage made no money and gave no wrong answer.
   It has not run again since [its change](changed-checks-promises-of-formats.md). `wrong-books`, which shares the changed lines, has passed.

## Where the rig was stale

[The changed checks](changed-checks-promises-of-formats.md) has each change.

- **It had nearly lost format 1.** Every fleet that today's command founds on today's hosts has format 2, so no stage damaged a store of the format that fleets have until their commit.
  Eight stages now have a twin that the earlier command founds, and the table shows each stage's formats.
- `behind-doors-level-2` meets kv's level 2 again, and checks that it does.
- `switch-cuts` and `switched-payments` are new. No bug was planted for either. A small store verifies so fast that only 2 of the 8 blackouts that aimed at that stage hit it. The other 32 hit theirs.

## Hosts of 4e5f285d, stored data and power cuts

- `earlier-v1` and `earlier-v2` ran the released programs: forward, back, forward and commit, with kills and power losses. All seven runs passed, with format 1 before the commit and format 2 after it.
- At 2e202580 the five tests of the stored fixtures passed. The stores and backups of ea7e7c7, f88932a2, 93481c62 and 4e5f285d open whole, and so do the exports of a6566c3 and 65a2d14.
- At 2e202580, on ext4, test/powercut lost nothing in either format, and both old programs took their stores back. Its three controls were caught, the last at 902277f8. It did not run on XFS.
  Its test of a zeroed last write failed once, since it did not know of Pebble's spill files. That test is mended.
- That run met my own `-timeout` inside a mount. The orphaned `mount` had inherited `/dev/fuse`, so its loop device hung every `losetup` on the machine. `umount -f` in its namespace freed it.

## Each stage

The numbers in bold are the promises that broke.

| stage | store formats | verdict, answers and commit |
|---|---|---|
| `behind-doors-level-2` | 1 and 2 | **114, 115**, 159,135 at 2e202580 |
| `behind-doors-level-4` | 1 and 2 | passed, 312,173 at af5e442c |
| `blackouts-20` | 2 | passed, 4,387 at af5e442c; passed, 4,663 at 39770705 |
| `control-no-compare` | 2 | caught, 6,438 at 2e202580 |
| `control-no-flush` | 2 | caught, 3,422 at 2e202580 |
| `control-no-flush-format-1` | 1 | caught, 3,596 at 2e202580 |
| `control-trust-disk` | 2 | caught, 5,836 at af5e442c |
| `earlier-alone` | 1 | **182**, 241,860 at 0b1480ef; passed, 272,520 at af5e442c |
| `earlier-instant` | 1 | **182**, 37,606 at 2e202580; passed, 42,862 at af5e442c |
| `earlier-v1` | 1 and 2 | passed, 84,256 at 0b1480ef; passed, 89,388 at af5e442c; passed, 83,636 at 902277f8 |
| `earlier-v2` | 1 and 2 | passed, 65,624 at 0b1480ef; passed, 70,406 at af5e442c; passed, 58,494 at 902277f8; passed, 61,243 at 39770705 |
| `failed-sync` | 2 | passed, 8,462 at 2e202580 |
| `failed-sync-format-1` | 1 | passed, 10,591 at 2e202580 |
| `foundings` | 2 | passed, 3,386 at 2e202580 |
| `large-fleet` | 2 | passed, 23,036 at 2e202580; passed, 28,924 at 39770705 |
| `late-followers` | 2 | passed, 83,188 at 902277f8 |
| `lost-sectors` | 2 | passed, 14,075 at 2e202580 |
| `lost-sectors-format-1` | 1 | passed, 13,695 at 2e202580 |
| `mirror-alone` | 2 | passed, 17,818 at 2e202580 |
| `mirror-alone-format-1` | 1 | passed, 18,521 at 2e202580 |
| `moved-to-volumes` | 2 | passed, 42,414 at af5e442c |
| `old-alone` | 2 | passed, 178,924 at 2e202580 |
| `old-alone-format-1` | 1 | passed, 207,368 at 2e202580 |
| `payments` | 2 | passed, 105,507 at 2e202580 |
| `pebble-runs` | 2 | passed, 48,452 at 2e202580 |
| `restored-authority` | 2 | passed, 36,564 at 2e202580 |
| `restored-cells` | 2 | passed, 40,376 at af5e442c |
| `restored-memory` | 2 | passed, 18,334 at af5e442c |
| `rot-while-down` | 2 | passed, 13,760 at 2e202580 |
| `rot-while-down-format-1` | 1 | passed, 13,848 at 2e202580 |
| `stale-mirrors` | 2 | passed, 9,046 at 2e202580 |
| `stale-mirrors-format-1` | 1 | passed, 8,742 at 2e202580 |
| `switch-cuts` | 2 | passed, 28,400 at 0b1480ef; passed, 24,983 at 902277f8 |
| `switch-cuts-format-1` | 1 | passed, 27,240 at 2e202580; passed, 29,895 at af5e442c |
| `switched-payments` | 2 | passed, 23,634 at 0b1480ef |
| `two-restored` | 2 | passed, 5,929 at 2e202580 |
| `wrong-books` | 2 | passed, 8,192 at 2e202580 |
| `wrong-payments` | 2 | **134**, 81,994 at 2e202580 |

## Not run

All other stages, and among them `rollout`, `behind-doors`, `earlier-build`, `earlier-dead-hosts`, `blackouts`, and all about overload and slow leaders. So the changes to batching and to the transport's reading were met only under ordinary load.
The payments' stages ran only up to 2e202580. No stage of the rig damages a spill file. The simulator's 20,000 seeds were no part of this check.
[The list](../../test/promises/ADDED.md) says of each new promise, from 400 on, which stage judges it. Most have none, and no stage has a rehearsal that must fail.

## A second reading

These were read, and not run.

| what | verdict |
|---|---|
| `TestJointConsensusAndCompressionBeginWithTheCommit` | As strict as it was. It demands the exact sequence with one more step, and still none before the commit. |
| the tests of firsthand answers, and the one on ten hosts | They went with their rule. The new test demands the wait where the old one allowed the group to serve, and that it serves once one more host is back. |
| db9f2c8d, the note of where old logs ended | I found no run that keeps foreign files while the note can be written. It is saved before any replica starts, or before the replicas are told. A note that is out of date costs only a refill. If saving fails, the host logs that and goes on, with no second try, and the old gap is then open. |

## After the last fixes

At 0272de3, with seed 60217 and beside other tests, `rollout`, `earlier-v1`, `earlier-v2`, `wrong-payments`, `switched-payments`, `switch-cuts` and `restored-cells` had no finding and no doubt.
`payments` took no further step after one of its rollouts had ended, and was stopped after 12 minutes without a verdict. That is not traced.

**It was the rig.** The last line of its log was "copy the disk of 1", 0.8 s after a rollout had begun by the schedule of that seed. Every step from there has a limit and logs when it runs out, but for one: the wait until each thread of the stopped host shows the state `T`.
A thread that starts a program waits in the state `D` until its child has called `exec`. If the rig stops that child first, the thread never stops, and a supervisor starts programs just as a rollout begins.
A loop that starts `/bin/true`, stopped in the rig's way, was left so (`D`, in `kernel_clone`) in 7 tries of 100. The stalled run's own threads were not looked at, so that it was this is inferred.
The rig now wakes the host and stops it again if a thread has not stopped in a second. It still copies only while none runs, and no limit has changed.
