# core-65: after a reboot of the first founder alone, a repeated Create was refused

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** The rig's stage `foundings`, with seed 401. In 8 of 50 power losses during `CreateGroup`, the next call failed with `ErrExists`, and the group never had a leader. No write is lost. A fleet is not affected, since it sets `NeverServed`.

**The cause.** [The fix of core-9](core-9-second-founding.md). A proposer that has rebooted may be on an old disk. Founders that were still fetching the first snapshot (6 of the 8), or had not been invited (2), counted as if they had lost theirs.

**The fix.** The call waits for some election timeouts before it refuses, while a founder is fetching that snapshot. The rule for what may be deleted has not changed.

**The test.** `TestAFoundingIsRepeatedAfterItsProposerRebootsWhileTheOthersPull` failed without the fix.

**The cost.** A refusal can come that much later.

**Founders that were never invited** answered just as empty disks do. A founder now says how many of the boots that its process offered were taken back before any replica had them. If the proposer's own first snapshot has a seat for such a boot, that log never opened, since there is no first entry until every founder has its ticket.
The number travels in a field that f88932a2 sends as 0 and ignores. `TestAFoundingIsRepeatedAfterItsProposerRebootsBeforeItHasInvitedAnyone` passes unchanged. The model of foundings does not have this rule.
A first idea needed no field: a next boot just above the seat's shows the same process. But a replica that a recovery has set aside raises the boot too.

**What is left.** If the other founders have restarted too, or a first snapshot takes longer than that wait, call again with `NeverServed`.

**Attack.** Another tester rebooted a real proposer in 24 foundings, and none was refused, against 3 of 27 before. By reading, nothing is deleted during the wait.

## Founders that were never invited

They seemed to answer just as empty disks do. But the answer has the boot that the founder offers, and each offer and each replica uses one up.
So if it is just one past that of its seat in the proposer's blank replica, the same process has never had a replica. Such a founder now counts as a proven blank one does. No message has changed, and founders on 93481c62 count too.

`TestAFoundingIsRepeatedAfterItsProposerRebootsBeforeItHasInvitedAnyone` was expected to fail. `TestFoundersThatHaveHadTheirSeatsDoNotShowThatTheGroupNeverServed` has the other side, and the model of founding has the rule. The rig's stage now passes with seed 401.

**What is left.** `NeverServed` is still needed if most founders have restarted too, if the proposer dies again in the repeated call, or if a first snapshot takes longer than the wait.
