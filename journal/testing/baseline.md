# The baseline, and the pinned old release

**a709bea**, "release: baseline", is the first commit at which the main job worked end to end: forward, back, forward and commit with the two binaries,
under load, with no failed write and a linearizable history. Speed is measured against it.

Both releases are built from one tree, so today's v1 shares today's mistakes with today's v2. `TestTheBaselineReleaseRollsToTodays` therefore builds both releases of
**f88932a2**, and rolls real hosts of each to today's v2, back and forward again under load, and commits. The supervisors are those of f88932a2. The pin is the constant `baseline` in `test/e2e/baseline_test.go`.

## Earlier pins

The test once built the last commit whose subject began with "release: baseline". The formats changed in place for [identities](../design/identity.md), sessions, credit, Pebble's layout and seats, and each change
was followed by a new commit of that subject. The last was 91f3774d, which is older than ea7e7c7. The first, a709bea, had bugs that could have made the test fail (d08eb85, a0b69f1). Speed is still measured against a709bea.

## A running ea7e7c7 is refused

The driver had code only for hosts of ea7e7c7: it asked their leaders twice how far the voters were, guessed the sizes of their groups, and held back the record of a recovery. That is gone.

The handshake cannot refuse such a host. f88932a2 adds its counts of frames only once it has written or heard one, so its first greeting is byte for byte one of ea7e7c7. The report differs: it lacks `records_recoveries`.
So the fleet's client refuses it (`fleet/oldest_build.go`). Counting it as down would have been shorter, but `repair --dead` and `group recover` would then act on a host that serves.

Run with the real programs of ea7e7c7, on three hosts: `status`, `rollout forward` and `rollout restart` named the host and the step, with none and with one of the hosts on this build. After `local down`, this build opened all three stores, and read the key that had been set.
