# A `Sync` could promise less than its machine held (library-15)

**How it showed.** By reading. A machine that remembered only the stamps of its commands returned the zero stamp after `Open` or `Restore`, and was believed. The log was cut behind a thin snapshot that promised nothing,
so files that were then lost would have passed for an empty state.

**The cause.** The stamp was compared only with the last command since then.

**The fix.** It must also reach the stamp that the machine was opened or restored with. Otherwise the machine has failed, and no log is cut.

**The test.** `TestASyncMustReturnTheStampThatTheMachineWasOpenedOrRestoredWith`. Without the fix the zero stamp passes in both cases.

**The cost.** Such a machine, which broke the contract all along, now stops. Nothing else.

**Attack.** By reading, no machine that keeps the contract fails the new check. No `Sync` is called while its files are ahead of the log, a recovery ends with a `Restore`, and a reopened machine starts afresh. The simulator found none either.
