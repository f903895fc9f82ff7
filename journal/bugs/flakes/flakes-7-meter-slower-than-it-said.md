# flakes-7: on a busy machine, a test's link was slower than it said

**How it showed.** `TestLargeWritesThatOverloadTheNetworkLeaveTheGroupUseful` failed once in 13 runs, with one write of 225 neither done nor refused.

**Cause.** The test. Its meter made up for only 20 ms of a late wake-up. With the process stopped for 80 ms in every 160, the slowest write took 4.5 s in place of 3.9, against a timeout of 5 s.

**Fix.** The meter also makes up for what its last sleep overran. The rate, the load and every limit are the same. **Cost.** None.

**Attack.** A second reader found that the first remedy also saved up idle time, without bound, which made the link faster than the tests say. Only a sleep that overran counts now (`TestTheMeterSavesUpNothingWhileItIsHardlyUsed`).
With that meter the test passed 36 runs of 36 on busy cores.
A third reader then made the same failure at will with the old meter, and never with the new: see [the changed checks](../../testing/changed-checks.md#the-meter-and-the-full-follower).
