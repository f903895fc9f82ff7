# driver-34: a killed rollout to a build that once ran under another name

**Found by** an independent tester of [rollouts between builds](../../design/ends-are-programs.md), on real processes.

**How it shows.** The supervisors are f88932a2's, and tell no names. Build A once ran as `v2`, and is now installed as `next`. The driver is killed after the canary's restart, and before it has recorded that A is `next`.
The next driver recalls A as `v2`, restarts the canary four times, sees no change, and halts. `rollout back` and then `forward` get past it. Nothing is lost, and `back` is never wrong, since it checks the build.

**The cause.** A host that comes up unchanged may have obeyed an earlier driver, or crashed back to what it ran. The driver believed the first only of a build that was on no record at all.
To accept any build that is on record under the host's starting name would be wrong: so is the build that a failed `back` leaves.

**The fix.** When a goal is set, the directory marks the builds that hosts without names run then, or all that it knows if a host is silent. Only those are doubted.

**The tests.** `TestAKilledRolloutGoesOnToABuildThatOnceRanUnderAnotherName`. `TestABuildThatRanWhenTheGoalWasSetIsNotTakenForTheGoal` guards the other side. It was not run again under a real supervisor of f88932a2.

**The cost.** A few more keys in the directory's list of releases, which earlier builds keep and ignore. Marks are never removed, so a build that has once come before a name is always doubted under it, and halts as it did.
