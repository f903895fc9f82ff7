# flakes-56: a test looked for Pebble's removals before Pebble had made them

**Found by** CI, which refused a submission for `TestAPowerLossWhileSpaceIsGivenBackLosesNoEntry`. The test is the same in 93481c62.

**How it showed.** "The value files are still …": the copy of the live values was there, and so were the three files that it replaces.
It repeats in 4 runs of 100 when ten copies with 32 threads each share three cores.

**Cause.** The test was wrong. Pebble removes files from a goroutine of its own. `Close` cuts Pebble off from the disk, as a kill would, and does not wait for that goroutine; the next opening removes what is left.
The test closed the instance straight after the sweep, and expected the files to be gone.

**Fix.** The test waits until the files are gone, and closes then. It now demands that of all three files and not only the first, and so always cuts the power at each of their removals.

**Test.** The same one, 300 times on the same busy cores.

**The same mistake elsewhere.** Earlier searches repeated only the tests on the real clock, with as many threads as cores. This one needs neither a clock nor a socket, only more threads than cores.
