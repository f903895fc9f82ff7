# core-152: a vouching gave up the newer log that a silent host had shown

**Who found it.** It was left by [core-13](core-13-witnesses.md). A second reader proposed the refusal.

**How it showed.** On five real hosts, 1 and 3 were put back, and 4 had missed a write. Host 2 had that write, showed its log in pre-votes, and was killed. Its notes of its peers had been deleted, as if they had lagged.
`host vouch --host 1,3,4` succeeded, and a read gave the value from before the write.

**The cause.** A replica forgot a newer log one timeout after it was last shown.

**The fix.** An unproven replica remembers, until its process ends, the newest log that a candidate has shown, and the last host to show one as new. `Host.Vouch` already asks every known host.
It now refuses if that host cannot be reached, and the replica has no leader and an older log. The error names the two ways on: start that host, or restart this one.
A host that answers from an empty or old disk is not silent, since the log is then gone, or the operator has the volume at hand. No rule of voting changes, so the models and the simulator, which vouches below `Host`, are unchanged.

**The tests.** `TestAVouchingIsRefusedWhileAHostThatHasShownANewerLogIsSilent` fails without the fix. `TestARestartGivesUpTheNewerLogOfASilentHost` has the way on.
On the five real hosts the vouching is now refused, also 3 s after host 2 was frozen.

**The cost.** A true vouching is refused too, if a voter with a longer log came back from the blackout and then died. The operator must then restart the refusing hosts. The refusal covers all of a host's groups.

**What is left.** The write is still lost if the voter falls silent just after the false vouching, or so shortly before it that its connections are still open, as 0.1 s after a freeze.
`TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasShownTheWriteAndFallsSilent` now has that order, and is still expected to fail. To heed a silent voter after the vouching was tried twice in core-13, and stopped groups whose disks were all sound.
