# With one replica down, another's reboot stopped writes (core-68, known-75)

**Who found it.** It was known, and an independent check of clients' records showed it again under load.

**How it showed.** One host of three was dead, and another lost its power. It was back in a second on its own sound disk, but no group took a write until the first returned.

**The cause.** The mark is in memory, so a reboot leaves nothing to show that the disk is not old. [No rule among the hosts can mend that](../../limits/impossible-reboot-with-none-to-spare.md).

**The fix** is [the anchor](../../design/anchor.md), which has the runs on real processes and the cost. It also stops the wrong answers of known-73 and core-22.

**The tests.** `TestTwoOfThreeAnchoredHostsServeAfterBothHaveRebooted`, `TestAnchoredDisksThatAreAllPutBackAnswerNothingThoughTheyAreVouchedFor`, `TestSeedsKeepThePromisesWithAnchors`, and `internal/store/anchor_test.go`.

**What is left.** A host without an anchor waits as before, so the two expected failures stay. No folder is safe as a default.
