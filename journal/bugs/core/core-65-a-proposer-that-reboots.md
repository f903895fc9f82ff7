# core-65: after a reboot of the first founder alone, a repeated Create was refused

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** The rig's stage `foundings`, with seed 401. In 8 of 50 power losses during `CreateGroup`, the next call failed with `ErrExists`, and the group never had a leader. No write is lost. A fleet is not affected, since it sets `NeverServed`.

**The cause.** [The fix of core-9](core-9-second-founding.md). A proposer that has rebooted may be on an old disk. Founders that were still fetching the first snapshot (6 of the 8), or had not been invited (2), counted as if they had lost theirs.

**The fix.** The call waits for some election timeouts before it refuses, while a founder is fetching that snapshot. The rule for what may be deleted has not changed.

**The test.** `TestAFoundingIsRepeatedAfterItsProposerRebootsWhileTheOthersPull` failed without the fix.

**The cost.** A refusal can come that much later.

**What is left.** Founders that were never invited answer just as empty disks do, and a first snapshot can take longer than that wait (`TestAFoundingIsRepeatedAfterItsProposerRebootsBeforeItHasInvitedAnyone`, expected to fail). A founder could say that it has run without a break since it offered its seat, but that changes a rule of safety and a message, and was not tried. Call again with `NeverServed`. The hidden loss that core-9 mends is the worse bug, so that fix stays.

**Attack.** Another tester rebooted a real proposer in 24 foundings, and none was refused, against 3 of 27 before. By reading, nothing is deleted during the wait.

The rig's own case is of that open kind: `foundings` with seed 401 is still broken.
