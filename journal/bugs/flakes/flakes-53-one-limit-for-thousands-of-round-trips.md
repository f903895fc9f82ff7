# flakes-53: one time limit for thousands of round trips

**Found by** continuous integration, which refused a change for it.

**How it showed.** `TestInlineCommandsRunAsTheyComeThoughThereAreMoreThanAConnectionCanHold/door` got no reply within its limit. Twenty copies on one core under the race detector all fail, though replies never stop for more than 1.3 s.
With sixteen of kv's tests at a time on one core, six more tests of `atServerAndDoor` and `withFixedBuffers` failed too.

**The cause.** The tests, not the door. A test's connection has 30 s for its whole life, and on the real clock that had to cover 5,000 round trips in a row. Others had to get megabytes through within an entrance's own 4 s, or within a stall timeout of 1 s. So they timed the machine.

**The fix.** Both helpers run both entrances on the fake clock, which does not move while anything computes. No limit or workload has changed. Twenty copies of the first test on one core now pass.

**What went wrong on the way.** After the move, the planted bug `kv-reader-waits-for-the-client` survived. The network in memory takes one write of any size, so a client that wrote 24 MB at once never waited to be read. The door's half of that test had always been blind in this way.
A test's connection now writes a mebibyte at a time, and both halves catch the bug.

**Not chosen.** A lane of its own for kv's tests would only have made the failure rarer. A limit for each reply would have been an easier check.
