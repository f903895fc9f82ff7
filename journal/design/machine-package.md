# Applying is a package of its own, and there is one way to ask for a snapshot

**Decision.** Sessions, stamps, the contents of a snapshot and every call of the application are in `internal/machine`. A replica asks for a snapshot with one `need`.
**Holds.** Yes.
**Code.** `internal/machine`, and `internal/replica/need.go`.

## The problem

The replica could reach every field of its `machine`, and did: a forced recovery set `applied`, `appliedTerm` and `levels` by hand, forwarding edited the session table,
and a bootstrap swapped the state machine. So nobody could tell from those five files what kept a retry from running twice. Four flags asked for a snapshot
(`wanted`, `early`, `compactedForMirror`, `worthwhile`), each with its own rule for when it ended, and a fifth field for a full one.

## The move

Each of those edits became a method that says why it is allowed: `SkipToFiles`, `BeginRecovery`, `EndRecovery`, `PrepareBootstrap`, `AdoptFiles`, `Await`.

The session table returned the library's public errors, which are declared above it.

| option | why, or why not |
|---|---|
| A third package for the errors | It changes about forty uses outside `replica`, and most of its tests, while seven branches were open. |
| Errors of the same names in both packages | Two values called `ErrTooOld` that do not match each other. |
| **A small `Refusal` type, which `replica` turns into errors** | Chosen. It also shows that every replica refuses alike, since a number carries no host's words. |

The sum of the hashes of 2,000 simulator seeds is `bdc8bfa463fb1cab` before and after. A first comparison differed in three blocks of a hundred seeds, and the move was
suspected. The program for the "before" side had been built one rebase too early, and lacked the change to rehearsals. Build both sides from the commit and its parent.

The twelve planted bugs that touch sessions, thin snapshots, unstamped files and a snapshot's level were run again, and are caught.

## One need

A `need` has an index, and says whether the log is dropped, whether somebody waits, whether the state was weighed, and whether the snapshot must be full. Pending needs are combined.
Four fields were the plan. `weighed` had to be added: a snapshot that is asked for ahead of a migration must wait for room by its upper bound, and one that has been measured must not.

This is not only a move. A snapshot that a weighing has asked for is no longer given up for a checksum's marker. And the log that a live follower lacks is now dropped by
`TakeSnapshot` itself, a round later, which deleted the flag that told the two askers apart. 10,000 seeds pass. Neither change was timed.

## Left

`replica` still has about a hundred fields, counting embedded ones, and `Store` about seventy.
