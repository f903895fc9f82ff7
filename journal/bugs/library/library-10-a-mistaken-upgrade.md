# A mistaken `Upgrade` closed the way back of the next rollout (library-10)

**How it showed.** `Upgrade` to a level that no host supported only timed out. The next build's canary pinned that level as it started, and its store then refused the old build, though nobody had committed.

**The cause.** The call checked nothing, and a proposal stays pending until another replaces it.

**The fix.** `Upgrade` refuses a level that the calling host's build does not support. The leader does not check, since it may be the one host that is still on the old build, and then blocks the raise as before.

**The test.** `TestAnUpgradeToALevelThatNoHostSupportsDoesNotCloseTheNextWayBack`: without the fix the canary cannot go back.

**The cost.** The call must be made on a host that runs the new build. A proposal that ea7e7c7 has left pending stays so: `GroupStatus` shows it.

**Attack** (by reading). It held. A call on the canary alone is a commit, as documented: the level stays pending, and each host pins it as it starts on a build that supports it.

A follower of ea7e7c7 checks nothing before it passes a call on. So the leader refuses a level that the asking follower has not said that it supports
(`TestALeaderRefusesALevelThatTheFollowerWhichAsksDoesNotSupport`, in which the level became pending before). If the leader runs ea7e7c7 too, no code of this build takes part.

**Attack on that.** A leader that has not yet heard what the follower supports refuses nothing: it ignores a boot that has not replied to it, and the follower asks again
(`TestALeaderDoesNotRefuseALevelForWhatItHasNotYetHeardOfTheFollower`).
