# service-1: a retired host got in while a peer started

**How it showed.** A retired host's key knocked until a peer restarted, and said that a group was dissolved. No host held the group afterwards.

**The cause.** The peer port was open before the retired hosts were banned. And a replica took that message from anyone, and passed it on to the other members.

**The fix.** The transport is given the retired hosts before it accepts a connection (`Config.Banned`). A replica believes that its group was dissolved only from a member, or from its last leader.
A host that was down during the retirement learns of it before it opens a port: see [check-1](../check/check-1-retired-hosts-return.md).

**The tests.** `TestARetiredHostIsRefusedEvenWhileItsPeerStarts`: without the fix it is admitted at the first restart, and with it at none of 60. `TestOnlyAMemberIsBelievedThatAGroupWasDissolved` has the second rule.

**The cost.** A replica that has missed the arrival of every present member, and knows none as a leader, stays after a `Dissolve`. No format changes.

**Attack.** Its tests fail without either rule. By reading, no port opens before the bans are in place. A key of whose retirement a host has not heard is [still believed](../../design/what-a-host-cannot-know.md).
