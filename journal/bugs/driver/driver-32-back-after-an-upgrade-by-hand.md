# driver-32: the driver could not take back a fleet that was upgraded by hand

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** No rollout was open, so `rollout back` advised `rollout forward --to-release v1`. With `--to-backend flat` that halted on its first host, each time.

**The cause.** It started the old release before it switched the store, since no rollout had met that release, and learnt that it lacks Pebble.

**The fix.** On the way to flat files and a release that is not known, the store is switched first.

**The test.** `TestAFleetThatWasUpgradedByHandIsRolledToTheOldRelease` failed without the fix.

**The cost.** None.

**Attack.** Another tester rolled fleets that were upgraded by hand, half upgraded or founded on Pebble, with kills of the driver and a host. It held. Without `--to-backend flat` the rollout still halts on its first host, as it does after a commit, and loses nothing.
