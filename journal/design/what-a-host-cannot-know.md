# What a host cannot know of a recovery or a retirement

The rehearsal below is no longer such a case: [an import is another cluster](an-import-is-another-cluster.md).

Three cases are left after [core-3](../bugs/core/core-3-rehearsed-recovery.md), [check-1](../bugs/check/check-1-retired-hosts-return.md) and [service-2](../bugs/service/service-2-retired-directory.md). Each has a test that is expected to fail.
In each, a host sees just what it would see in a run where the opposite is right. Someone other than their author tried to refute that.

**A majority that was given up, and reaches no host that knows, serves the old history** (`TestARetiredMajorityThatReachesNobodyElseAcknowledgesNothing`).
To three hosts of five, this is the loss of the other two, which they must serve through.
- *A lease from the directory* fails: those three are the directory's majority too, and grant it to themselves. Where they are not, it would stop every group while the directory is down.
- *Counting for less after a long absence* fails: hosts that were only cut off were never absent, and every long outage would need an operator.
- *Stopping at the first word, and checking afterwards,* would save the second that a running host takes to check. But any retired key that a host has not heard of could then stop it, and the time before the word arrives has no bound anyway.

**A host that has missed a retirement, and reaches only that key, believes it** (`TestAHostThatHasMissedARetirementIsNotMisledByThatKey`).
That key was a member's when the host last heard anything.
- *Taking a directory only when its quorum confirms it* fails: the confirmation is one host's word too, and the forged directory names its own quorum.
- *Taking it only from a majority of the last known replicas* would stop one key, but strands a host whose directory has moved while it was away.
- Directories that an operator signs would do, and are a new feature. They would not keep that key from speaking as a voter.

**A rehearsal that adds the live hosts has their replicas set aside** (`TestARehearsalThatAddsTheLiveHostsLeavesTheirReplicasInPlace`).
It is a recovery of their group, by an operator, with their cluster's id and keys. The writes that it lacks are in `set-aside/`.
- *Refusing while the replica has a quorum of its own* fails: so has a given-up majority that returns, and that must stop.
- *An order to each host before it gives way* fails: the rehearsal runs the same command, and reaches the same hosts.
