# driver-91: a commit succeeded though only some hosts were upgraded, and status advised none

**Found by** the developer of driver-72, and an independent attack on level 4.

**How it showed.** Two of three hosts had been given a build with level 4. Status said "nothing: the fleet is committed", and `rollout commit` said that the new features were on. In a fleet that had never been committed, status advised no commit even when all hosts supported more.

**The cause.** Both compared the fleet with the last commit only by what *all* hosts had in common, and only if there was a last commit.

**The fix.** The command still finishes the last commit, since that may have been cut off. Then it fails, and names the hosts that run something else. Its dry run fails too, and status says the same. Status advises a commit whenever a group is below a level that all hosts support.

**The tests.** `TestACommitFailsWhileOnlySomeHostsAreUpgradedByHand` and `TestStatusAdvisesAFirstCommitOnceAllHostsSupportAHigherLevel`. Both cases were also run on real hosts of 93481c62, upgraded one by one.

**The cost.** In a fleet that was committed with unequal builds, a second `rollout commit` exits with status 1, though it has finished the first.
