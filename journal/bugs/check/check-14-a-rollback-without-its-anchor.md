# check-14: the simulated operator did not follow a rollback's advice about a missing anchor

**Found by** seed 2998 with `--anchored`, at 2db1eb06.

**The cause.** A byte copy of a switched store was started on another machine with the old release, so it had to be rolled back first. Its anchor had stayed behind. The rollback rightly refused, and named the files to make. The operator knew that step only for a start.

**The fix** is in the simulator, and only for a copy on a second machine. An original that misses its anchor still fails the run.

**The test.** `TestACopyOnAnotherMachineRollsBackOnceItsAnchorIsGivenUp` fails without the fix.
