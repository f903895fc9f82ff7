# fleet-32: a recovery passed over a state machine's files that had every write

**Found by** an independent check of the library's promises, on real processes.

**How it showed.** Host 2's store was an old copy, but its ledger's book had all 60 transfers. `group recover` chose host 3, whose log had 40.

**The cause.** A survivor is rebuilt from its files if they outrun its log, but the plan and the probe compared logs alone.

**The fix.** Status gives the files' last entry when the log lacks it, and the plan ranks by that. The probe goes by it too, on both sides, so `Group.Recover` refuses beside such files.
They are reported in a second answer, since the first one's position also says whom the replica would vote for.

**The test.** `TestARecoveryKeepsFilesThatAreAheadOfEveryLog` failed without the fix.

**The cost.** A field in a group's status, which 93481c62 skips. It takes the second answer for a tombstone's, and refuses rightly.

**What is left.** A store that knows itself to be old, as an imported one does, sets newer files aside when it opens, as documented. They are kept, and no recovery looks at them. A host of 93481c62 does not report its files.
