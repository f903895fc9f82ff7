# driver-40: replicas that differed were called healthy, and committed

**Found by** a test of the library by an application's builder, with a planted fee of one cent.

**How it showed.** A build that computed another state was rolled and committed. `group checksum` showed a difference in every group, and status said healthy.

**The cause.** Only that command compared replicas, and nothing kept its result.

**The fix** (`fleet/diverged.go`). A commit and its plan compare every group, the application's own too, and refuse if one differs or a voter gives no checksum. The directory is left out unless it is known to differ: its replicas on earlier builds drop fields.
Whoever finds a difference tells the voters. They keep it in a note of their stores, and report it until a comparison finds all voters equal. A silent voter therefore clears nothing.
The directory was no place for it, since its replicas of 93481c62 would drop the field.

The contract of `Snapshot` had allowed different bytes for equal states. Such an application could never commit, so it sets `Kind.SnapshotsVary`. A flag of the commit was the other choice; an operator would use that to get past a true alarm.

**The tests.** `TestACommitComparesTheReplicasAndIsRefusedIfTheyDiffer` and `TestReplicasThatDifferMakeTheFleetUnhealthyUntilTheyAreFoundEqual` failed without the fix. The finder's script passes.

**The cost.** Before a commit every replica hashes its state once, and again if the operator takes longer than the patience to answer. Each comparison appends one empty entry.

**What it cannot find.** A build that computes the same wrong state on every replica.
