# Messages between groups, and a consistent cut

Decision: one outbox for a group, marks over ranges of slots at the receiver, deliveries batched by host, and a cut whose number travels with the messages.
It holds. Moving slots was sketched here, and is built as [moving-slots.md](moving-slots.md) says.
The code is in `kit/internal/state/message.go` and `cut.go`, `kit/internal/courier`, and `kit/backup.go`.

## The problem

A trial ledger needed 75 lines for a transfer between groups, and was 23,321 cents short after a restore from live backups. Slots are to move later, so whatever tells a repeated message from a new one must survive that.

## Telling repeats

| option | cost | when slots move |
|---|---|---|
| an id for each message, kept by the receiver | a read that misses, a row, and no safe time to delete it | fine |
| a counter for each pair of groups | next to nothing | The numbers lose their meaning, so every channel must be drained while the slot is frozen. |
| a counter for each pair of slots | up to 268 million rows, and two more random reads for a message | fine |
| **marks**: "from these slots to those, all up to *n*" | as for groups: 63 rows in each of 64 groups | The marks stay true. |

A message's number is at least the group's time in nanoseconds. With a plain counter, a sender that a forced recovery had taken back would have used numbers again, and the receivers would have dropped its *new* messages in silence.

64 groups have 4,032 pairs, so at 50,000 transfers a second a pair has 12, and batching by pair gains nothing. One delivery therefore takes what all of a host's groups have for the receiver, and delivered messages are forgotten in one entry each 50 ms.
The outbox is ordered by number, and not by receiver: a queue in an LSM tree leaves tombstones, and only a scan from a known number skips them. In the usual case nothing is scanned, since `Apply` hands its new messages to the courier.

A message within a group runs at once, so that such a transfer takes one entry. An endless exchange would then hang `Apply`, so after 256 the rest go through the outbox, and later ones queue behind them.

## The cut

| option | why not |
|---|---|
| Pause deliveries, and take ordinary backups. | It is correct and tiny, but no transfer between groups completes for as long as 3 TB take. |
| Keep every message until the next backup. | It mends lost credits, but not a credit whose debit was lost. |
| Markers on every channel, as by Chandy and Lamport. | 16 million markers for 4,000 groups. |
| A number on every delivery, as by Lai and Yang. | Chosen. The entries that forget messages must carry it too. |

The capture is a Pebble snapshot, which a restart loses. Every replica makes the same one, so a backup goes on from another. A restore goes through the log of a new fleet. Founding each group on a snapshot would be faster, but a host that was not given the files would found its groups empty.

Planted by hand, each of these failed `TestMessagesArriveOnceAndInOrder…` or `TestABackupUnderLoad…`: no check of the marks, no cut on deliveries, no cut on forgetting, and a full lane that takes a later message.

## How slots can move

- Copy the `v`, `t` and `i` rows of the range, each one span of keys. `T` and `I` follow from them. `Load` already stores pages through the log.
- Take along the `o` rows whose sender's slot is in the range, and every mark whose receiving slots overlap it. The taker first raises its `seq` and `time` to the giver's. Two groups' numbers can collide, so such a row needs a longer key, and the courier must drop its source and read again.
- The taker counts `queued` and `queuedOwn` again, so that a new local message does not overtake one in its outbox. Messages from the moved slots to its own then also wait their turn.
- A group refuses commands, queries and deliveries for slots outside `owned` already. `route.Map` is the one place that must learn of moves, and a client must ask again after that refusal.
- Each entry of a move must carry the cut, as a delivery does. Events and cursors of feeds stay in the group.
