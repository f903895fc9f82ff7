# fleet-archive-13: a promotion fenced before it found a wrong key

**Found by** a tester of the operator's tools.

**How it showed.** The standby was current, so nothing was decrypted before the fence.

**The cause.** The key was checked only by its use.

**The fix.** The private keys are held against the last cut's public keys first. A rerun also no longer moves a promoted folder to a later cut.

**The cost.** None.

**The test.** `TestAStandbyFollowsThePageAndTheMoneyAddsUp`.
