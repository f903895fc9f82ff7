# A hunt in the engine

Someone who had written none of it read the root package, `internal/raft`, `internal/replica` and `internal/transport` at f331ca7, and tried what follows. No lost write was found.

**Found:** [library-18](../bugs/library/library-18-a-confirmation-and-a-sleep.md), [core-30](../bugs/core/core-30-entries-hold-their-frames.md), [core-31](../bugs/core/core-31-evicted-entries.md), [core-32](../bugs/core/core-32-tasks-that-end-together.md),
[core-33](../bugs/core/core-33-a-burst-in-the-session-table.md), [core-34](../bugs/core/core-34-terms-without-end.md), [core-35](../bugs/core/core-35-large-results-through-a-follower.md), and one more case of [core-20](../bugs/core/core-20-a-new-seat-for-a-live-voter.md).

## Clocks

No clock was really set, and no machine suspended. Each use of time was read.
- A shard's clock is monotonic, and moves a fifth of an election timeout at most in one round. The transport counts its own ticks. The disk's budget and the batcher cap what a long step can add.
- Sessions expire by index, boots are random, `kv` has no keys that expire, and nothing reads a file's time. After a sleep a session may take an old index for a recent one, which can only have a write refused.
- Besides `ConfirmLeadership`, the engine reads the wall clock only to check certificates, and to date strangers in the status.
- One host of three, a real process, was stopped for 400 s, which is longer than every timer of the transport. All 40 reads that awaited it gave the values that were written meanwhile, and the fleet was healthy 8 s later.

## Churn

Three or four hosts ran in one process, and their heap, goroutines and descriptors were counted four times in each run. Goroutines and descriptors never grew with the work.

| what was repeated | the heap |
|---|---|
| 360,000 sessions, each with a write and a read | Follows the flat backend's index of the log that is kept. |
| 400 additions and removals of a voter; 160 restarts, half of them on an empty disk | Grew by under 1 MiB. |
| 1,000 snapshots and checksums | Was 2.4 MiB at the only count. |
| 20,000 calls of each of six kinds without a quorum, each given up | Flat, but that a founding which waits keeps about 200 bytes for each `Create`, until it ends. |
| 12,000 groups founded and dissolved | About 1.6 KiB a group on each host. A part is dialect 2's table of heartbeats, which is bounded. The tombstone and the handle stay for good. |

## Also sound

- Group ids 0 and 2^64-1, application level 65,535, request ids at their limits, and kinds with empty, long or binary names. Each went through a raise, a snapshot, a new voter, both backends, a backup and a recovery.
- By reading: the session table's evictions, retries through a follower across terms and boots, the settling of proposals after a cut or a snapshot, a restore whose read fails half way,
  queries beside a failed `Apply`, a dissolve or a removal beside running jobs, what a recovery leaves of a node's hearsay, and the order of a group's messages on a lane.
