# adapter-13: reads hung after a change of leader

**Found by** a tester of the adapter.

**How it showed.** `CommitIndex` named the adapter's barrier, which no FSM gets.

**The cause.** The barrier was written up to 50 ms after the election, behind the program's first command.

**The fix.** It is queued before the server shows itself as leader.

**The cost.** None.

**The test.** `TestANewLeaderWritesNothingBehindTheProgramsFirstCommand`.
