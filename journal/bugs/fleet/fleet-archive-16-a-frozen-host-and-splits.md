# fleet-archive-16: with a frozen host, splits left no restorable cut

**Found by** the tester of the clients' record.

**How it showed.** Eight splits in turn left a gap of 41 s between restorable cuts.

**The cause.** Each batch of snapshots first waited about 6 s for the frozen host's report.

**The fix.** If a host was absent from the last cut, the batch waits only as long as status does. The gap was then 7 s.

**The cost.** A slow host may be asked last.

**The test.** Only the finder's script, `record/10`.
