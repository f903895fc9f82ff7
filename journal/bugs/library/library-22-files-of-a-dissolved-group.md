# library-22: a kill just after a Dissolve leaves the machine's files for good

**Found by** an independent tester of the core, on real processes.

**How it showed.** A host was killed a second after `Dissolve`, while a slow query ran. Its file of that group stayed. In 702 dissolves under random faults, four stayed on one host. They take room, and hold data that was to be deleted.

**The cause.** The files are deleted only after the tombstone is synced, and a start does nothing for a tombstone, which names no kind. By reading, a removal has the same gap.

**Open.** No fix was tried. It needs the kind in the tombstone, which is a new format, and a new path at the start that deletes an application's files. Delete them by hand.

**The test.** `TestTheFilesOfADissolvedGroupGoThoughItsHostIsKilledAtOnce` is expected to fail.

**The cost.** None.
