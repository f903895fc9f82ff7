# fleet-trust-7: safe-to-stop, status and readiness ignored probation

**Found by** a tester who checked the clients' record under faults, on real processes.

**How it showed.** Status was healthy, and `safe-to-stop` allowed stopping the only voter that could lead 28 of 60 keys.

**The cause.** They counted any voter that acknowledges.

**The fix.** They, the controller and placement now ask one function which voters may lead.

**The test.** `TestAGroupWithOneTrustedVoterIsNoticedEverywhereAndForwardMendsIt`. The finder's script passes.

**The cost.** None.
