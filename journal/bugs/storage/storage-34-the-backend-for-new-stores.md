# storage-34: the cluster file's backend for new stores cost old stores their witness

**How it showed.** Three hosts on flat files were rolled forward with `"backend": "pebble"` in their cluster file. Status called the way back open, but host 1 had no `WITNESS`, so a power loss would have closed the old program's way back.

**The cause.** A fleet's host moves that backend to the front of its release's, since a new store is made on the first. But a store also takes the first for the one that the old release has.
It keeps a witness only for that, attaches only that before a start's first write, and lets only that [stand in for damage](storage-31-a-switch-to-a-garbled-entry.md).

**The fix** (`fleet/agent.go`). Before the first commit, a host whose store has a copy of the directory puts first the backend that the open rollout would take it back to. After a commit it is the committed one, as before.

**The test.** `TestTheBackendForNewStoresDoesNotCostAnOldStoreItsWitness` found Pebble first without the fix. The rollout above was run again by hand, and had its witness.

**The cost.** A start reads one small file again. No format.

**Outside a rollout** a store that is not new keeps its release's own order (`TestTheBackendForNewStoresDoesNotCostAnOldStoreItsWitnessOutsideARollout`). Recording the backend in `STORE` would have been a format that f88932a2 cannot read. [driver-41](../driver/driver-41-a-fix-ends-the-way-back.md) has since mended that.

**Attack.** Someone else only read it, for new stores, hosts that the rollout does not name, and a note that cannot be read. Nothing was found.
