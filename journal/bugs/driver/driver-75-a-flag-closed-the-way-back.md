# driver-75: `--cluster-id` closed the way back to 93481c62, which status called open

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A host was refilled with that flag during a rollout from 93481c62. `back` halted there, and status called the way back open before and after.

**The cause.** A supervisor gives every release the same arguments. Status looked neither at the flag nor at a failed start of the old program.

**The fix.** A host reports that it has the flag. If it started from 93481c62 or f88932a2, the way back is narrowed, and `back` passes over it and takes the others back. A failed start of the old program narrows the way back too.
The supervisor does not drop the flag: it guards an empty store against the wrong cluster, and may stand in a `--config` file.

**The test.** `TestTheWayBackIsNotOpenToAProgramThatCannotStart`. The finder's script passes.

**The cost.** A report has one more field, which earlier builds skip.

**What is left.** The operator must start that host without the flag. The old build is known by its name, so one that was built under another is noticed only when it fails.
