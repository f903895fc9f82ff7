# library-19: a new ledger warned that its books were being set aside

**How it showed.** At a founding, every host but the proposer warned that its state machine had "failed in Open", and that its files were "not of this replica's history". Nothing was wrong.

**The cause.** Afloat cannot tell [files without a stamp](library-2-unstamped-files.md) from none, so every new replica sets them aside. It logged that as it does damage.

**The fix.** That case is logged as information, in words that are true of both.

**The test.** `TestANewReplicaDoesNotWarnThatItsFilesAreSetAside` got two warnings without the fix.

**The cost.** Real files without a stamp are set aside with no warning either. Only the application's `SetAside` can see the difference.

**Attack.** Someone else read it, and saw the test fail without it. The error goes only to the log, so nothing else has changed.
