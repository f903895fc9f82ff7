# pauses-41 (known-47): hosts that all copied onto slow disks passed leadership round

**Found by** [an attempt to provoke an election storm](../../design/election-storm.md).

**How it showed.** Five hosts with 33 groups copied at once, on disks of 10 MiB/s and with a timeout of 200 ms. In 30 s there were about 500 handovers and dozens of elections, and a group paused for up to 12 s.

**The cause.** The disks stalled by turns, and a stall was forgotten after five timeouts. So some host always looked fitter than the leader, or was ahead of it.

**The fix.** A stalled host no longer gives way to one that copies, and while all copy a leader sits out a stall like its last ones. [The design](../../design/disks-that-stall-by-turns.md) has the options, the figures and the costs, and a wider fix that was undone.

**The tests** are the rows of `TestVerdictsOnALeader` in which all copy. The benchmark's `storm` shows it on real processes.

**Open.** Disks that stall by turns for another reason still pass leadership on. `TestLeadershipDoesNotGoRoundAmongDisksThatStallByTurns` is expected to fail.
