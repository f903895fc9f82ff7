# driver-41: rolling a fix before the commit ended the way back after a power loss

**Found by** an independent test of upgrades, on real processes. What was left of storage-34 has the same cause.

**How it showed.** A fleet went from v1 on flat files to v2 on Pebble, and a fix was rolled before any commit. After a power loss v1 refused each store that the fix had restarted. Status had called the way back open.

**The cause.** A store kept a witness only for a mirror on the first of its release's backends. The fleet put the open rollout's start first, which was now Pebble. Status judged by the same start, and so never looked at the mirror.

**The fix.** Every mirror that has been the authority has a witness, whatever the order (`internal/store/witness.go`). The order still decides whether a start waits for the mirror, since it must not hang on a backend that the host has fled from.
It now waits for any that is listed before the authority's, and the fleet leaves the release's order alone for an existing store, unless a commit or a rollout that migrates says otherwise.
Status judges the mirror of an earlier rollout that was never committed. It also calls the way back narrowed on a host whose replicas are all stale, whose witness does not count, and on one that its supervisor has revived on the new release.

**The tests.** `TestTheOldProgramGoesBackAfterAPowerLossWhicheverBackendIsListedFirst`, `TestTheWayBackIsKeptAndJudgedThroughARolloutOfAFix`, two new cases of `TestStatusCallsTheWayBackOpenOnlyIfTheDriverWouldTakeEveryHostBack`, and the expected failure of storage-34. All failed without the fix. The finder's script passes.

**The cost.** A host that has switched back to flat files, and still runs a release with Pebble, now syncs that mirror for each batch too, until it is dropped. No format changes.
