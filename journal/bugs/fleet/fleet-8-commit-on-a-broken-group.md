# fleet-8: `commit` closed the way back while the new release had stopped a group

**How it showed.** With a group stopped by a bug in v2, the dry run showed no blocker. The commit was recorded, failed for want of a leader, and shut out the only release that could serve the group. It also passed
while a voter was cut off from its peers. And status said "Way back: open" in states in which `rollout back` refused.

**Cause.** The commit looked only at releases and backends, and status only at mirrors.

**Fix.** A commit and its dry run refuse if any replica has stopped at any look, or if a group is not seen once in 10 s with a leader that can count on every voter. One look would not do, since some leader is always on the move.
Status asks the driver's own rules whether each host could be restarted. It also names a directory without a leader, and a host that hears no leader, is not accepted, or lacks the old release.

**Tests.** Those of `commit_refusal_test.go`, in each of which the commit was recorded without the fix, and `TestStatusCallsTheWayBackOpenOnlyIfTheDriverWouldTakeEveryHostBack`.
`TestAFleetUnderLoadLeavesAReleaseThatHasBrokenAGroup` has real processes refuse, also for a release that hangs.

**Cost.** A commit waits for a replica that is being refilled, and its dry run can take 10 s. A bug that strikes after the last look, or only on a command that is yet to come, cannot be seen. Speed was not measured.

**Attack.** Real hosts ran a v2 that stops the directory itself, and one that hangs it. The dry run of `commit` refused, and the offline way back returned the fleet to ea7e7c7's v1, with a key that was written before.
Status called the way back blocked, but advised `rollout back`. It now advises the offline way (`TestStatusDoesNotAdviseARolloutOnceTheDirectoryItselfHasStopped`).
A host whose replica of the directory hangs gives no report, so status takes it for silent.
