# library-22: a kill just after a Dissolve leaves the machine's files for good

**Found by** an independent tester of the core, on real processes.

**How it showed.** A host was killed a second after `Dissolve`, while a slow query ran. Its file of that group stayed. In 702 dissolves under random faults, four stayed on one host. They take room, and hold data that was to be deleted.

**The cause.** The files are deleted only after the tombstone is synced, and a start does nothing for a tombstone, which names no kind. By reading, a removal has the same gap.

**The fix.** The tombstone names the kind, in a field that every build reads already, and a start then has the files deleted. The kind is cleared 5 s after a deletion, or when the host is drained and closed.
Files that have come beyond the tombstone's index are spared, since the store may be a restored one.
**The fix** (`internal/replica/tombstone.go`). The tombstone names the kind, in a field that was always stored, and a start that finds the name deletes the files again. The name is cleared a minute after the deletion, since a state machine need not sync one.
Clearing it as soon as `Close` returned failed the test. Never clearing it would open every dissolved group at every start. Files of another history are still never deleted.

**An attempt that failed.** A start that finds the files gone has `Open` make empty ones, so we had it delete files without a stamp too. One simulator seed in 12,000 (73105139) then deleted an application's own data. Such files are never deleted.
**The tests.** `TestTheFilesOfADissolvedGroupGoThoughItsHostIsKilledAtOnce` passes unchanged.

**The tests.** `TestTheFilesOfADissolvedGroupGoThoughItsHostIsKilledAtOnce`, which was expected to fail, and `TestARestoredTombstoneDeletesNoLaterFiles`.

**The cost.** One more small write for each replica with files that leaves. A kill, or a close without a drain, within 5 s after a deletion can leave the empty files that `Open` makes.

**What is left.** The files stay if the host is killed, and its state machine had not been opened in that run; or if a power loss takes back a deletion that was not synced within those 5 s.

**A false alarm.** In the simulator's seed 3598, a copy of a store on a second machine finished such a deletion, rightly. The check knew no incarnation for that machine, and so took the files for another history's. It now goes by the tombstone that the start found.
**A mistake.** The first version also deleted files without a stamp, so as not to leave the empty ones that opening makes. That deleted the files on which a group had been founded, after a failed `Sync` (seed 10817204).
Sparing failed machines was not enough: in seed 3582 an old copy of such files was put back. That rule is gone.

