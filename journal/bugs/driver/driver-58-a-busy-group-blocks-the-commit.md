# driver-58: a busy group blocked the commit of a healthy fleet

**Found by** an independent attack on the fix of [driver-40](driver-40-replicas-that-differ-are-committed.md), on real processes.

**How it showed.** Five replicas of 260 MB took large writes. A dry run of the commit was blocked after 31 s, because a replica had "missed the checksum".

**The cause.** A replica gives up three snapshots in a row for checksums, and then misses all until it has finished one. The client tried again at once, which used up every replica's three. Some replica was then always in a snapshot that it would not give up.

**The fix** (`fleet/checksum.go`). The pause after a miss doubles, and a commit goes on for ten times the patience. That works with hosts of 93481c62 too, as a change to the replicas would not.

The same attack found `/readyz` at 200 on a host whose disk had failed its probe. It now fails.

**The tests.** `TestACommitLetsBusyReplicasFinishTheirSnapshots`, which imitates such replicas, and a new line of `TestSafeToStopDoesNotCountOnAQuietVoterThatCannotWrite` failed without the fixes.
The finder's script was run twice. With four cores to itself it passed: 11 dry runs, of 1 to 17 s. With tests running on the same cores it failed: a voter gave no checksum within the patience, and status then said that one was down or behind.
So an overloaded group can still block a commit, as it does the commit's other checks.

**The cost.** A comparison of such a group can take about four times as long as a snapshot.
