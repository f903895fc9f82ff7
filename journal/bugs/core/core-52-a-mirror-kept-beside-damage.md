# core-52: the simulator took a mirror that was kept on purpose for one that differs

**How it showed.** Seed 130046337 at 7de9612: "the mirror of host 3 differs on a sound disk: a write to it failed while the authority had damage, so it was not deleted".

**The cause** is the observer. The seed gave one process three single I/O errors. The first kept its mirror from opening, so that was to be replaced. The other two hit one snapshot of the authority, 2.6 s apart, which cannot be told from a bad sector.
The store then kept the mirror for the operator, as [storage-15](../storage/storage-15-the-last-sound-copy-is-in-the-mirror.md) demands. The observer allowed for the damage, but not for what follows from it.

**The fix** (`noteKeptMirror` in `internal/sim/record.go`). That one verdict is allowed if the process has had three injected errors, and its store lists damage when the verdict is first seen. The simulated operator then aborts, as the error says.
See [the changed checks](../../testing/changed-checks.md#a-mirror-that-is-kept-beside-damage).

**The test.** `TestAMirrorThatIsKeptBesideDamageWaitsForItsOperator` failed, and now passes.

**The cost.** None. The engine has not changed, and a seed that passed is the same run.
