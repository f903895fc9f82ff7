# Read-only replicas, several kinds, and a minimum index

Decision: the directory records both beside its placements, from protocol level 3, and a minimum index is a stale read that waits.
It holds.
The code is in `fleet/readonly.go`, `fleet/kinds.go`, `internal/replica/read.go` and `kit/position.go`.

## The problem

The fleet already left [the application's learners](whose-learner.md) and groups alone. But no client could find them, no rollout compared such a learner before its host left probation,
no repair looked after a group of a second kind, and nothing noticed a learner that was gone.

## Where to record them

| option | why, or why not |
|---|---|
| Nowhere; clients ask the leader for its learners | A learner that a move is copying looks the same, and a missing one cannot be named. |
| Fields of `Placement` | The directory's digest, its deltas and every command that builds a placement would each have to carry them. A recovery builds placements from nothing. |
| **Fields of `Directory`** | Digests and deltas cover them as they are, and no move can drop them. Kinds are ranges of groups. The price is that each delta repeats the lists of read-only groups, about five bytes for each replica. |

A directory replica of f88932a2 would refuse the commands and drop the fields. So the driver first checks that the directory's own group is at protocol level 3, which never goes down.
A new fleet of the kit therefore needs one `rollout commit`: its groups begin at level 3, but its directory does not.

## The minimum index

A linearizable read already waits for an index, which the leader gives. A peek now waits in the same queue for the caller's. It gives up after an election timeout, and not five, since another replica may have the index.

- **A wrong guess: that a read's index could be passed on as it was.** For a kind with concurrent queries it was what had been applied when the query started, and the query may see more.
  A second peek elsewhere could then go back in time. It is now what has been applied when the answer leaves.
- **A peek straight after a write first took 98 ms at the median,** since a quiet group tells its followers of a commit only with the next heartbeat. Such a peek now also asks the leader for its index, and does not depend on the answer. The median is 1.0 ms, of 100 peeks on loopback.
- A replica on probation has the leader run its reads, and that message has no room for an index. It asks for a linearizable read instead, which needs no new bytes.
- In the kit an index comes with its group. If the key has moved to another group since, the peek is linearizable, which covers any position.
