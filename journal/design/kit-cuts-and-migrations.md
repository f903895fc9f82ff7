# Reading all keys, and migrating them

Decision: a reader uses the backup's cut, of which several can now be open; a migration's progress is one row of each group, which a move's baggage carries.
It holds.
The code is in `kit/cut.go`, `kit/migration.go`, and `cut.go`, `captured.go` and `migration.go` in `kit/internal/state`.

## The problem

A card service that was built on the kit could not add up its books, load a new consumer, or erase a field. Just after its commit, 960 of 1,000 card numbers were still stored.

## Cuts

The backup's cut, by Lai and Yang, was there. Three things were missing.

**A group kept one capture,** so a trial balance would have failed a backup, and the other way round. A group that goes from cut *a* straight to *c* has one state for every cut in between, and cannot know how many those are.

| option | verdict |
|---|---|
| Drop a capture at its first release. | A backup passes each group only when it reads it, so a quick reader would take its capture away. |
| Keep each for a grace period. | No period suits both a reader each second and a backup of an hour. |
| Number cuts 1, 2, 3. | Group 1 would reuse numbers after a forced recovery, and a group would then serve an old state. |
| **The time, with a count in the low 16 bits.** | The difference says how many releases to wait for. No entry or interface grows. |

The continuous archive does not use this cut: it would cost every group an entry every few seconds.

**A capture has rows that are not its group's:** a giver's until the sweep, and a taker's from the first page. Between the giver's commit and the taker's activation nobody owns the slots.
The client reads every group's part in moves at the cut, and takes those slots from the taker's sealed copy. It refuses unless each slot then has exactly one group.

**An outbox is not what is in flight.** It also has messages that have run, and whose sender has not heard so. The client asks each receiver which of them its captured marks cover. To fetch the marks instead would take a million for 1,000 groups.

## Migrations

| where the progress is | verdict |
|---|---|
| In a client that scans a cut and sends a command to each key. | It needs an id for each key, misses nothing only if it is restarted with the same cut, and takes a process to watch. Not built. |
| A row among each slot's values (4be00d85). | It moves with the slot for free, and passed the million keys. But 20 keys cost 16,384 scans, and each look at the progress as many reads. Under the race detector a test ran out of its two minutes, which is how I noticed. |
| **One row of the group's: finished ranges, and a place in each begun slot.** | The cost follows the data. That test went from over 120 s to 4.3 s. |

At first the taker kept the further of its own progress and the giver's. That is wrong after a forced recovery of the giver, whose rows are then older than what others have heard. The giver's now replaces the taker's for just the slots that move.

A migration would first have run after the way back had closed, which is the fault that rehearsals were built against. So a trial fork takes 16 steps of it.

## Figures

`examples/payments` with the migration of `test/promises/testdata/books.go`: three processes and the load on four cores of a busy machine, 64 groups, files on a tmpfs. One run each, unless there is a range.

| | 51 accounts | a million |
|---|---|---|
| to take a cut | 18 ms | 17 to 46 ms |
| to scan the accounts, from another process | 6 ms | 0.43 to 0.45 s; 0.53 to 0.79 s once each has a second value |

A whole trial balance of 1,000 nearly empty groups takes 0.57 s. A scan is not paced. With 500 payments a second, their p99 was 2.5 ms alone, and 21 ms beside trial balances without pause, which fill those cores.

| keys in a step | rest, in lengths of the step | a million keys | p50 and p99 of 500 payments a second |
|---|---|---|---|
| no migration | | | 1.3 to 1.4 ms, 2.0 to 4.5 ms |
| 256 | 1 | 7.5 s, 12 s | 1.9 and 14 ms; 3.0 and 17 ms |
| **256** | **4** | 15 s | 1.6 and 11 ms |
| 64 | 3 | 28 s | 1.7 and 9 ms |

Smaller steps gain little, so the rest of that p99 is probably write-backs and the collector on shared cores. That was not profiled.

Of six mistakes that were planted by hand, the tests first missed one: a step that runs over a slot which another group had begun. They now find all six.

## Under faults

| stage | seed 1 | seed 2 |
|---|---|---|
| `trial-payments` | 101 trial balances, each with money in flight, and each 0. The copy was right after 54,218 events. One denial did not name the certificate, which the stage demands; the message was mended. | 101 again, and the copy was right after 62,283 events and five kills of its consumer |
| `migrated-payments` | with a row for each slot: a million keys visited once, in 51 s | with one row: the same, in 52 s. All five faults and splits began before its end. |

With seed 2 the older stage `payments` gave up: a host was wiped while a split founded its group, which then waited for `host accept`. That is a known failure of adding groups, and is not mended. With its default seed that stage passed, its feed and its backup included.
