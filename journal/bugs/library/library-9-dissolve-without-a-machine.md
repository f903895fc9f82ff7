# A group whose state machines had all failed could not be dissolved (library-9)

**How it showed.** `CreateGroup` succeeded with a first state that `Restore` rejects. `Dissolve` then got `ErrStopped` on every host, for good. A command that fails everywhere did the same.

**The cause.** A replica whose machine has failed refused every task, and a group ended only when a machine had come to that entry.

**The fix.** `Dissolve` runs on such a replica, and on one that waits for a snapshot in place of lost state. Once the entry is committed, a leader whose machine is stopped ends the group at once, and tells the others as before.
The entry is unconditional, so nothing that the machine might still apply could change that.

**The tests.** `TestAGroupWhoseFirstStateIsRejectedIsRefusedOrCanBeDissolved` and `TestAGroupWhoseCommandFailsEverywhereCanBeDissolved` ran out of time without the fix.

**The cost.** None. If the machine fails again while the entry is on its way, the call ends with an unknown outcome, and must be repeated.

**Attack.** A command that hangs everywhere still left the group for good: the end was committed a dozen times, and never applied. The leader now waits for its machine for one `RequestTimeout`
(`TestAGroupWhoseCommandHangsEverywhereCanBeDissolved`, which failed first). A machine that hangs keeps its files until its call returns.
