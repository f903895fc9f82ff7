# One mark for a lane

**The problem.** After 200 moves of single slots, one message took 6 to 14 s inside `Apply`. A parcel raised a mark for each pair of the two groups' ranges, and scanned all marks for each. Four more costs grew with moves: the ranges in each delivery, the courier's `RangesOf` for each, the search of the group's slots, and the moves in the head, which every batch wrote.

| option | why not |
|---|---|
| A mark for each sending slot | One more read and write of a row for every message, and up to 16,384 rows to copy while slots are frozen. |
| A mark for each sending group | A moved slot's messages go by another group, and a higher number from the first would hide them. |
| **A mark for two sets of slots, found by their hashes** | Chosen. It keeps the old argument. |

Only the third was built. An entry names a long set by its hash, and the first delivery after a move is refused and sent again in full.

| | before | after |
|---|---|---|
| a payment between the groups after 200 moves, on three hosts that share two or three cores | 5.8 to 14 s | 12 ms for the first, then 5 ms |
| the same after no move | 2 to 3 ms | 4 to 7 ms, on a far busier machine |
| to apply a delivery, with marks of 1 and of 4,000 senders (`BenchmarkDelivery`, one run) | not measured | 11.9 and 13.4 µs |

**A wrong guess.** I expected the marks' room to be linear in the moves. When a sender gives a slot away, a piece of its old mark stays until that slot sends again, and the piece lists the receiver's ranges of that time. After 100 moves those are about 20 KB. No parcel looks at them but a lane's first after a move.
