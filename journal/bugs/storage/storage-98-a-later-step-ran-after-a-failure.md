# storage-98: a later step ran although an earlier one had failed

**Who found it.** A reader of the design. None of these was shown on real processes.

**The cause.** `errors.Join(a(), b())` and `cmp.Or(a(), b())` read like steps in order, but Go evaluates every argument.

**What could happen.** The supervisor saved a release's name without the record of its file. The ledger renamed a snapshot over a book that had failed to close. The kit stored rows of a snapshot whose sum was wrong. The old name of a quarantined backend was synced away although its new name was not durable. An anchor was emptied although the file that names the last store stayed.

**The fix.** A first rule, no call but `Close` in a later argument, found 174 places, most of them lists of pure checks. The rule that was kept follows static calls down to a write, sync, rename, removal or request, and found 72. Those that must run in any case, such as clean-ups, say so with the comment `// even after a failure`. The others check the error first. Calls through function values are not followed.

**The cost.** None.

**The test.** `TestNoFailureIsPassedOver`, in `internal/tools`, which `make check` runs.
