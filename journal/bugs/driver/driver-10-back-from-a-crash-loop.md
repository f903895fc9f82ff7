# driver-10: a release that kept crashing its hosts could not be left

**How it showed.** On real hosts, a planted bug ended v2's process 1.5 s into one command, and so again after each start. With two such hosts of five, `rollout back` gave up on both after four minutes, each for want of the other.
With one, it halted: "did not come up on v1: it came back on v2".

**Cause.** A supervisor revives a host within 10 s, so it was never silent for long enough to be taken for dead. Each start also began its replicas' troubles afresh, so they never ailed.
And a host that had asked for v1, and crashed as it stopped, was revived on v2, which the driver took for a failure of v1.

**Fix.** Going back, a host that has been seen to restart twice on one release is taken for dead when its peers are judged, until a start has lasted for half the patience. No group then counts on it, even in a moment in which it is fit.
The supervisor starts the release that a host has asked for, however the host then ends, unless it was killed. A host that keeps coming back on the release that it is to leave is passed over.

**Tests.** Those of `fleet/back_past_a_crash_loop_test.go`, and a new case of `TestWhichReleaseRunsNext`. Without the fix the peer is passed over, the run halts, and the supervisor ends. With it, both real runs end with every host on v1.

**Cost.** The peers of a host that has crashed twice may be restarted with none to spare, as for a dead host. Speed was not measured.

**What is left.** A host must be up for long enough to take its orders, and a supervisor of ea7e7c7 still revives the former release. Such a host is passed over, and goes back [by hand](../../../docs/operating/disks.md#offline-rollback).
`TestAnEarlierSupervisorStartsTheReleaseThatAHostAskedForBeforeItCrashed` shows that, and is expected to fail. A host could note its request, and repeat it when it is revived. That was not built: the old release would not delete the note,
which would then undo the next rollout's restart. To restart the supervisor on this build mends it.
Status keeps no history, so it may call the way back open in a moment in which such a host is up.

**Attack.** Someone else read it, and saw the three tests of `fleet` fail without it. Nothing was found: a peer that is taken for dead is counted in no majority.
