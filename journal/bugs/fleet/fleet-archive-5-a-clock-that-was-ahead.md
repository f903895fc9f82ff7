# fleet-archive-5: one cut from a fast clock broke `--at`

**Found by** a tester who tried other systems' incidents.

**How it showed.** The archiver ran for three seconds with its clock nine hours ahead. A restore to a later time then took the cut from before the jump.

**The cause.** Each cut's time was raised to that of the one before.

**The fix.** A cut keeps its true time, and names the last cut at which the clock was set back. The search looks in each rising stretch, and takes the latest time before the wanted one. Taking the newest stretch would be wrong for a clock that was once behind. A time that two stretches have passed is refused.

**The cost.** One more binary search for each time that the clock was set back. Times that 0.1.0 has raised cannot be recovered.

**The test.** `TestATimeFindsItsCutThoughTheClockWasOnceWrong`, and `TestATimeThatTheClockHasPassedTwiceIsRefused`.
