# driver-70: a pause succeeded while a commit went on to close the way back

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `rollout commit --yes` was comparing replicas. `rollout pause` said that no driver was at work. 55 s later the commit recorded its decision.

**The cause.** The comparison ran before the claim was taken, and taking the claim clears the mark of a pause. Nor did the driver look for a pause before the point of no return.

**The fix.** `Commit` compares under the claim, and asks the directory for a pause just before it records the decision. With `--yes` the plan leaves the comparison to the run (`Rollout.CompareLater`).
A run also refuses if the claim has been marked since its plan began. That alone would not do: the mark is one bit, which an earlier pause may have left set.

**The test.** `TestAPauseDuringTheComparisonKeepsTheWayBackOpen`. The finder's script passes.

**The cost.** A commit that is refused for replicas that differ now replaces the claim of the last rollout.

**What is left.** A pause is still missed if it comes before the claim is taken and an earlier pause has left its mark, or if it comes during the swap itself. With `--yes` that is the time of the checks for readiness. A counter of pauses would need a new level of the directory.
