# driver-100: a commit went through after a pause had succeeded, in three more ways

**Found by** the developers of [driver-90](driver-90-a-pause-before-the-claim.md) and of this fix, by reading.

**How it showed.** `rollout pause` said that no driver was at work, and the way back was closed afterwards:
1. The claim was that of a killed driver, and a commit's swap was held up for the whole pause.
2. The commit's own driver stood still between its last look for a pause and its decision.
3. Another command, such as a repair, took the claim between the pause and the commit's swap.

**The cause.** The first pause of a held claim changed only the mark. Neither a swap nor a decision looks at that, and any swap clears it.

**The fix.** Such a pause takes a new epoch if the claim is a commit's. Otherwise it adds a beat, which defeats a swap and leaves the driver its claim. Drivers count their beats in twos, so that none of theirs is lost.
A run refuses if the claim has changed hands often enough since its plan to hide a pause. Every build has these ops.

**The tests.** `TestTheFirstPauseOfASilentDriversClaimStopsACommitThatIsHeldUp` and `TestAnotherDriversClaimDoesNotEraseAPause` failed without the fix.

**The cost.** A rollout's command must be repeated if two others ran between its plan and its run, or one beside a killed driver's claim.

**What is left.** The commands of 93481c62 do none of this.
