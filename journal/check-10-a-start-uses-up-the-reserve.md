# check-10: a start loses its whole reserve to another program (open)

**How it showed.** In the rig's stage `full-disk`, at b84169b with seed 1, a host on Pebble lost its power while another program kept its disk full. Its start failed for want of space after 80 ms,
and so did the 23 that followed. Nothing was lost. It breaks promises 41 and 76.

**Cause.** A start gives up a 64th of the reserve whenever a write finds no room. A program that waits for room can take that first, and one that has just won is likely to win again.
After 64 such races the reserve is gone for good, and the offline commands have none either. The size of the reserve was not recorded in that run.
In twelve more starts, each with under 8 MB of log to flush, two lost 27 and 37 MB of it.

**Fix.** None yet. The test passes if a start gives up only what the write needs, as a running store does since [check-9](check-9-deletes-on-disks-that-are-kept-full.md).

**Test.** `TestAStartOutlastsAProgramThatTakesWhatItFreesAHundredTimes`, which is expected to fail.
