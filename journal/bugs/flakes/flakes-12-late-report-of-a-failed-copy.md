# A failed copy was reported after its entries had been dropped

**How it showed.** `TestACompactionThatMeetsADamagedValueFileOnlyFails` failed in 8 of 300 cases, with damage reported after the damaged entries were dropped.

**The cause.** With the two paths labelled, all 19 failures in 1,200 cases came from `Reclaim`, and none from the fuse. A sweep that had begun before the drop failed after it, and its error was kept for the next call.
That error named no entry either, against the contract, so the store could not have the entry replaced. Reading the code showed a second race: of two compactions that copied at once, the second to fail stopped the instance.

**The fix.** After a failed copy the sweeper looks for a live entry that cannot be read. `Reclaim` reads that one again, and reports it as an `EntryError` only if it is still stored and still unreadable. As many failures are excused as compactions can have been told to copy.

**The test.** The old one is unchanged, and now fails in 0 of 3,000 cases under the same load. `TestCopiesThatFailLateNeitherStopTheInstanceNorReportWhatWasDropped` takes both races step by step.

**The cost.** A failed copy reads the live log once more, unpaced. Not measured.

**Attack.** The new test fails if only one failure is excused. Excuses that a copy has not used stay, so up to two later failures of another kind are passed over. Pebble repeats the work, so a lasting one still stops the instance.
