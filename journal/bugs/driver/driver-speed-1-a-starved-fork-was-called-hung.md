# driver-speed-1: on busy cores a rehearsal called a sound build hung

**Found by** the tester of limits, as `limits/4`.

**How it showed.** Other programs shared the hosts' cores during `rollout commit`. After two minutes the operator was told to roll a sound release back. If they began earlier, the commit sat in its rehearsal for minutes.

**The cause.** Forks run at nice 19, which beside seven busy programs is 0.2% of a core. A deadline by the wall clock then measures the machine. The control and the trial also shared one deadline, so a slow control left the trial little.

**The fix.** A deadline that is missed at the lowest priority is no verdict. A fork that has run for under 1% of 10 s is given up at once. If its group has no other fork, the rehearsal begins again at the hosts' own priority, where a hang is found as before. The control gets a third of a round's time, so the trial has at least twice as long.
Only discounting the time in the run queue would have ended the wrong verdict, but not the wait. A process may not raise its own priority again, so the forks must be made anew.

**The tests.** `TestForksThatGetNoProcessorAreMadeAgainAtTheHostsPriority`. The script then committed in 62 s.

**The cost.** A rehearsal that has starved takes a share of the core from writes, for its second attempt. A rare command on which the first attempt hung, unnoticed for lack of time, may not come again.
