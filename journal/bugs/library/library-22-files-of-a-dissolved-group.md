# library-22: a kill just after a Dissolve leaves the machine's files for good

**Found by** an independent tester of the core, on real processes.

**How it showed.** A host was killed a second after `Dissolve`, while a slow query ran. Its file of that group stayed. In 702 dissolves under random faults, four stayed on one host. They take room, and hold data that was to be deleted.

**The cause.** The files are deleted only after the tombstone is synced, and a start does nothing for a tombstone, which names no kind. By reading, a removal has the same gap.

**The fix** (`internal/replica/tombstone.go`). The tombstone names the kind, in a field that was always stored, and a start that finds the name deletes the files again. The name is cleared a minute after the deletion, since a state machine need not sync one.
Clearing it as soon as `Close` returned failed the test. Never clearing it would open every dissolved group at every start. Files of another history are still never deleted.

**The tests.** `TestTheFilesOfADissolvedGroupGoThoughItsHostIsKilledAtOnce` passes unchanged.

**A mistake.** The first version also deleted files without a stamp, so as not to leave the empty ones that opening makes. That deleted the files on which a group had been founded, after a failed `Sync` (seed 10817204).
Sparing failed machines was not enough: in seed 3582 an old copy of such files was put back. That rule is gone.

**The cost.** One more small write for each removed replica that had files. A restart within that minute can leave the empty files that `Open` makes.
