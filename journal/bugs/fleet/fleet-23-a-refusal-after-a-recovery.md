# fleet-23: a refused recovery had recovered the directory, and did not say so

**How it showed.** `group recover` planned the directory and a group. One of the group's hosts returned while the operator read that. The command recovered the directory, which gave up two hosts,
and ended with "refused: group 1 has a leader, host 3, so it needs no recovery". An operator could take it that nothing had changed, and start those hosts.

**The cause.** The command passed on the error of whichever step had failed. So did `Client.Recover`, after the survivor had rebuilt the group.

**The fix.** Both errors now begin with what has been done.

**The tests.** `TestARecoveryThatIsRefusedHalfWaySaysThatTheDirectoryWasRecovered`, on real processes, and `TestARecoveryThatWasCutOffWhileItCopiedSaysHowToFinishIt`. Without the fix they get the bare errors.

**The cost.** None. If the survivor's answer is lost, the command cannot know that it has rebuilt the group. It then says why it has no answer, and [a repeat finds out](fleet-22-a-recovery-that-is-repeated-early.md).

**Attack.** Someone else read it, and ran the two tests four and six times. No flaw was found.
