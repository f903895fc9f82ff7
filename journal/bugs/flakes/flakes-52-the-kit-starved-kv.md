# flakes-52: the kit's tests starved those of kv

**How it showed.** CI failed on a commit that had passed the same script an hour before. `TestInlineCommandsRunAsTheyComeThoughThereAreMoreThanAConnectionCanHold/door` timed out after 30 s.

**A hang, or slowness?** The test makes 5,000 round trips in a row, under one deadline. CI's output did not say how far it had come; the message now does.

| under the race detector, on eight cores | took |
|---|---|
| by itself, six copies at once, 302 runs | 0.9 to 2.8 s, and none hung |
| in `make ci-others`, with other load on the machine | 15.3 s, and never 0.4 s between two replies |
| in its own package alone, four tests at once, with that load | 5.3 s |

So it was most likely slow, though the 30 s were not reproduced. That target ran eight packages at once, and one new test of the kit keeps 4.6 cores busy by itself. In the second run that test missed its own two minutes.

**The fix.** kit, kv and the examples each have a turn on a lane. The other packages run four at once. No limit or workload of a test has changed.
