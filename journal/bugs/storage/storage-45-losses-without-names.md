# storage-45: a salvage dropped groups and logged no loss

**Who found it.** An independent test that followed up leads from a reading of the code, on real processes.

**How it showed.** One sector of flat's index is zeroed after old segments were reclaimed. The salvage left out seven groups of eight, and logged `known_losses=none`.

**The cause.** Groups with entries but no state were discarded before the store listed the losses. That list also ended after ten groups.

**The fix.** The remains name each group of which an entry or a snapshot was found without a state (`backend.LossLister`, which is optional), and the list has no limit.
A group that has left no trace cannot be named, so the log now says that any group may be missing, as the export did.

**The test.** `TestASalvageNamesEveryGroupThatItLeavesOut`.
