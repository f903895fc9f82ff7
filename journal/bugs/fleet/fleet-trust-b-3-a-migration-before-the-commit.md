# A migration ran before the commit

**Found by** a tester who built a card service on the kit, on real processes.

**How it showed.** A build added a migration, and its author forgot to raise the level. The canary became a leader and migrated live data: a balance of -5 read -500. The old replicas stopped, status called the way back open, and `rollout back` failed.

**The cause.** The migrator ran whatever its own build declared at the group's level.

**The fix.** While a rollout is open, a host that is off the committed build advances only migrations that the group has already begun (`Agent.AwaitsCommit`, `monitor.findBehind`). The commit would then run the new one untried, so it needs `--no-rehearsal`. Old replicas whose state machine fails narrow the way back.

The first version asked only whether the host was on its *starting* build. A run on real processes showed that to be wrong: the rollout to the mended build started from the uncommitted one, whose hosts then migrated.

**The tests.** `TestABuildThatMayBeRolledBackBeginsNoMigration`, `TestOnlyAHostThatHasLeftTheCommittedBuildAwaitsTheCommit`, `TestACommitThatWouldBeginAnUnrehearsedMigrationNeedsAFlag`, `TestAnOldReleaseThatFailsOnTheLogNarrowsTheWayBack`, and the finder's script.

**The cost.** If a rollout follows a commit so soon that some group has not begun that commit's migration, the group waits for an old leader or for the next commit.

**What is left.** A host that is upgraded by hand, with no rollout open, is not held. Nor is an uncommitted build that has the committed one's name, once another rollout has started from it. Leaders sample their groups once a second, so a commit just after every leader has changed can miss the held migration.
