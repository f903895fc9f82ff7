# No clock chooses between two recoveries, or orders the moves after one

**Decision.** Each recovery says what it knew. Replicas of two that knew nothing of each other both stop. A recovered group numbers its moves from a floor that every group has stored.
**Holds.** Yes, on hosts of this build.
**Code.** `fleet/rivals.go`, `mayBeRivalOf` in `internal/replica/recorded.go`, and `move/floor.go`.

## Rivals

[fleet-42](../bugs/fleet/fleet-42-recoveries-that-know-nothing-of-each-other.md): the higher incarnation gave up the lower, so a clock that lagged let an old history stop the live one, and serve. Two could also tie.

| option | why not, or why |
|---|---|
| A wider incarnation at the next level | Both dialects, three backends and the stamps change, and a group below that level gains nothing. A recovery cannot raise the level. |
| A random epoch | Ties become rare, but a library user with right clocks would lose the right order half of the time. |
| Stop both whenever two records are merged | Tried earlier. One spare that only remembers an earlier restore stops every group. It also mistakes a lost record for a rival. |
| **Ancestries, and a veto by a host that has a replica** | Chosen. |

Each recovery leaves an `Ancestry`: a random name, and the epochs that it knew of. It passes between copies of the directory outside the log, as announcements do, since a replica on 4e5f285d would drop the field and differ.
The first form packed both into the list of reservations, by a checksum. Earlier builds kept those, but it hid data in a field that means something else.
A host whose replica is on record, and is a rival of the last recovery, adds an incarnation above all. Every build takes that for a later recovery, and stops both histories.
A tie is an incarnation with two names, and is a rival of itself. Its replicas cannot be told apart, so the plan wants exactly one of them to answer.

A leader of the higher history could reach a shared host before the record does, and have its replica set aside. So a recorded replica is set aside only for the last recovery on record; until then it only stops.

**Wrong guess.** I first wrote the ancestry with the reservation. A restored directory has no copy to hold it, so its own recovery had no name, and its rival was not noticed. It is now written just before the record.

**What is left.** Two histories that have not heard of each other both serve, as [any majority that is cut off](../limits/impossible-recovery-beside-a-majority.md) does. Two names are equal once in 2⁶⁴ ties.
Tied replicas that reach each other before either host has the other's record exchange messages meanwhile. A host that starts asks for the record before it opens a port.

## Moves

The cause was another clock: a settle took its epoch from the leader's, and so did every attempt. A history that was lost could then hold a higher epoch than the one that replaced it.
A second recovery from one of its replicas took back a slot that had moved, while the taker served it (`TestASlotThatMovedBetweenTwoRecoveriesHasOneGroupWhateverTheClocksSay`).

The incarnation's epoch would not do in the clock's place, since the epochs of moves pass from group to group, and incarnations are ordered only within one.
Every group must answer a recovered one anyway. So each now stores its floor first, and the next floor is 2²⁰ above all that any knows. That costs one write to each group for each settle.
If every group loses the floor at once, the clock is all that is left. For that case a settling group also leaves alone every slot that another has, whatever the epochs say.

**An older hole showed then,** in one of 8,000 random runs, since the new writes widen the time between a survey and its settle. A late `learn` told one group in doubt of a move that all had lost. It settled on that slot, closed,
while the giver settled on it too, and a reopening gave the slot two groups. A settle is now refused if the group knows a move that its survey lacks, so the mover has the others record that first.
