# check-10: a start lost its whole reserve to another program

**How it showed.** In the rig's stage `full-disk`, at b84169b with seed 1, a host on Pebble lost its power while another program kept its disk full. Its start failed for want of space after 80 ms,
and so did the 23 that followed. Nothing was lost. It broke promises 41 and 76.

**Cause.** A start gave up a 64th of the reserve whenever a write found no room. A program that waits for room can take that first, and one that has just won is likely to win again.
After 64 such races the reserve was gone for good, and the offline commands had none either. The size of the reserve was not recorded in that run.
In twelve more starts, each with under 8 MB of log to flush, two lost 27 and 37 MB of it.

**Fix** (`internal/store/reserve.go`). A start gives up only what the write needs, as a running store does since [check-9](check-9-deletes-on-disks-that-are-kept-full.md).
A write that has lost its room once goes on by a 2,048th of the reserve at a time, however large it is. So the reserve lasts for some 2,000 lost races, or 1,000 if it is at its smallest.

**Test.** `greedy_start_test.go`. Both tests ran out of space without the fix, and the second with only its first half. The stage passed with seed 1, in one run.

**Cost.** A start on a full disk syncs the reserve once for each 64 KiB that it writes, and not for each 2 MiB. Not measured.

**What is left.** No call moves blocks from one file to another on every file system, so a program that wins every race still takes all. The start then says that there is no space, and succeeds once there is some.
