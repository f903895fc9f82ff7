# Moving slots between groups

Decision: the giver's log alone decides a move, its leader drives it from a tap in memory, and the groups, not the directory, know where a slot is.
It holds, for the kit and for kv.
The code is in `kit/move`, `kit/internal/state/move.go`, `kv/machine_move.go`, `kv/mover.go` and `internal/machine/handover.go`.

## The problem

The number of groups was fixed at the founding, so a hot group could not be split. A slot may be frozen for 100 ms, whatever its size.
The floor is four commits in a row: freeze, last changes, commit, activate. [The manual](../../docs/results/README.md#moving-slots) has the figures, which are three to five times a write's median.
The kit's large slot missed the aim in two of two runs, at 119 and 233 ms, with load averages of about 50 and 170. It was not run on a quiet machine.
In nine timed freezes of a slot of 120,000 rows, the last page had 128 to 406 rows and took 7 to 43 ms, and each other step 2 to 34 ms. Ordinary pages of that run took up to 443 ms, so the machine is the likely cause.
Only the chosen options below were built. The others were argued, and have no numbers.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Who knows where a slot is? | Each group, which refuses with what it knows. kv's hosts also gossip, since a stock client asks any host for `CLUSTER SLOTS`. | The directory: a third party to every move, which can be restored by itself to another time. |
| Who drives? | The giver's leader. There always is one, so nothing stays frozen. | The operator's command: its death needs a timeout in the state machine, and so a clock. |
| What has changed during the copy? | A map in the leader's memory. A new leader copies again. | A replicated journal: it resumes, but doubles the slots' writes on every replica, and needs a format in each machine. |
| Who deletes? | Small entries, so that checksums stay equal. | One deleted range: the kit's running sum and its queues need each row. |

Pages go one at a time, 256 KiB each, at about 12 MB/s for kv. That paces the copy by itself. Several pages in flight are the next step if that is too slow.

## Request ids

The session table is the library's, and has no slots. So the whole table goes along, and is merged. Four things were not obvious.

- A refusal must not be recorded as the id's result, or a slot that thaws would refuse that id for ever. Hence `Kind.Screen`.
- But a request that has run must not be refused as "not applied". A follower repeats forwarded writes, so the table is asked first.
- `After` is an index of the giver. The taker's table adds a base to its own, to lie above the giver's. Forwarded writes and sessions add it too.
- The first merge took the higher `Done` of a client's two sessions. kv's client of f88932a2 has one id, and counts in each group by itself, so its new writes would have been refused.
  A client now has a session for each group that its keys were first in. The `afloat bench` of f88932a2 then ran through 16 moves, from 4 groups to 11, with 85,448 right answers and no failure.

A host serves a stale client from the right group, but tells it no leader and no index. The client takes that as a reason to fetch the topology.

## Messages

The sketch in [kit-messages.md](kit-messages.md) missed three things.

- From the freeze on, the giver's parcels must not speak for the moving slots. Its marks would otherwise cover numbers that the taker has yet to use.
- Two messages in one outbox can share a number, so no parcel may end between them.
- A count of the outbox's messages for the group's own slots would never fall to zero under load, and every local message would go through the outbox from then on. The count is now by pair of slots.

An outbox's bound is by receiving slot. One bound for the whole would let one group that is down stop all transfers between groups. A delivery to a full group still runs one message, or two full groups would wait for each other for ever.

## Backups

The kit's steps carry the cut. kv has none, and holding a copy of every group in memory for the length of a backup is dear. So a backup reads each group's count of steps before its save and after all saves, and saves it again if that differs.

## Wrong guesses

- I took the kit's founding formula for released, and asked that it stay. f88932a2 has no kit, and one formula now serves both services.
- Without faults both old and new clients passed. With kills and pauses, 1,609 of 70,852 writes of the old client failed, since errors gave it the taker's index, which the giver had not reached.
  To hide that index left 207 failures: a giver that later takes slots is ahead in turn, whatever the margin (it was 2³⁰). So a group that has moved slots now raises its base past any `After`, like a Lamport clock.
  15 of the new client's ended as unknown, since the giver's `Done` passed writes that had followed their keys. A group's `Done` now waits for those.
- I trusted a random storm of faults. Of ten bugs planted by hand it found five: it missed the cut on steps, the attempt's number, the feed's waits, equal numbers and timers of slots that are not served. `kit/move_steps_test.go` acts at each step of a move, and finds those five.
