# Whose learner is it, and what a command may touch

**Decision.** A move records each learner in the claim before it adds it; any other is the application's. A host is retired only once unlisted groups have shown that it is no member. A plan binds its run.
**Holds.** Yes.
**Code.** `fleet/learners.go`, `fleet/unlisted.go`, `fleet/blockers.go`, `fleet/relocation.go`.

## The problem

A reviewer built a ledger with read replicas and a group of a second kind. `repair` printed "0 groups change" and deleted 65 learners. Two replacements retired two of that group's three voters. A rollout ran although its plan said `blocked:`.
The fleet took the directory for the whole truth, and a plan for advice.

## Learners

A learner that a killed command left looks just like a read replica. A rerun must promote or drop the first, and never touch the second.

| record of the fleet's own learners | verdict |
|---|---|
| none: never touch a learner | A repair that was cut off could not be run again, since its only spare would hold "foreign" learners. |
| a new field in the placement | Replicas of f88932a2 drop it. The record would be lost during the very week of a rollout, and the directory's replicas would differ. |
| place the host first | Clients would be routed to a replica that has not caught up. |
| a note on the learner's host | It is out of reach when that host dies, which is when the learner must be dropped. |
| **a phase in `Claim.Working`** | Chosen. Every build stores that map. Each driver copies the entries into its own claim. |

The phase is text, "joining groups 1,2,3", which is the price of f88932a2's replicas. A driver of that build, or a recovery of the directory, drops the record. The learners then pass for the application's, and status names them. Nothing is deleted for lack of a record.

A move now drops its unwanted learners first, and not last, so that none is left unrecorded once the new placement is written.

## Unlisted groups

Moving them along with the listed ones was rejected: nothing says how many replicas they should have, or where. So retirement refuses, and the operator moves them by name.
A group without a leader blocks only hosts that it may have as members, so a forgotten replica does not block every retirement for ever.

## Blockers

The plan's blockers were all of status's problems. To enforce those would have refused rollouts that are the remedy, as for a host that a commit left behind. They are now what the run would halt for, from one function that both use.
My first version kept an obstacle for each host. `TestARolloutBeginsThoughNoOneLookFindsEveryLeader` failed: each look found some reason against every host. An obstacle is now kept for each replica, and is dropped once one look lacks it.
