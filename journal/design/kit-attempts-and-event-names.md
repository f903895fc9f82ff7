# Late attempts, and the names of events

Both faults were found by independent tests on real processes. A host that was frozen for longer than `KeepIDs` passed on attempts that had long been answered elsewhere, and up to ten of ten payers paid twice.
After a restore, a consumer that recognised repeats by group and number dropped 542 of 542 new payments.

## An attempt's last valid time

The deadline must be in the group's time, since that is what forgets ids.

| where the client gets it | why not, or why |
|---|---|
| its own clock | A clock that is ahead by more than `KeepIDs` brings the fault back. |
| its own clock, and the group refuses what is too early | A held attempt becomes valid later. |
| a question to each group | One more round trip for each group and client. |
| the time in every answer | A copy of each result, and a shared write in the client for each command. |
| **one refusal for each client, then the earlier of that reading and its own clock** | Chosen. One more commit in a client's life, five bytes an entry, and no more rows. A group that is ahead of both refuses once, and its own reading is then used for half of `KeepIDs`. |

My first guess was that the deadline alone would do. It leaves three holes, and each has a test:
- A retry that is made just within `KeepIDs` can arrive just after. So ids are kept for one attempt's life longer.
- A call that is told `ErrIDReused` can leave an attempt that runs once the other command's row has gone. So a row is kept until every attempt that it has answered is late.
- A call could follow a move or a full outbox, meet `ErrBusy`, and report "not applied", though an attempt of its earlier write was still on its way.

What remains: if two voters' clocks jump ahead by `KeepIDs`, ids expire early, and a retry runs again. A caller that retries after `KeepIDs` also pays twice, as documented.

## Names

| option | why not, or why |
|---|---|
| Numbers that are no less than the time, as those of messages | Consumers would need no change. But a restored group's time can stand still or lag, and then numbers meet. |
| An epoch from the stamp: cluster and incarnation | It misses a group that goes on from old disks. A replay of the log into another cluster would rename old events. |
| **A hash of the entry, with its term, index and time** | Chosen. It covers every way of going back, and is the same wherever the entry is applied. It costs one hash for an entry that publishes, and 8 bytes an event. |

The same fault was in the cursor: a consumer that read events, and moved its cursor after a forced recovery, passed the new events with those numbers. The move now names its event. A consumer also waited for ever for events that a recovered giver had lost.

## Silent loss

The reported case was a cursor that did not move with its slots. The kind is that a group without a cursor took the consumer for new. That also lost events for a consumer whose first call failed, and for one that raced with a split.
Now `Follow` decides once whether a consumer is new, and a missing cursor means 0. That deleted the cursors from a move's baggage.
It costs one more read of the founded groups at each `Follow`, and a new consumer needs every group to answer. If its first start is cut off, or two processes make it at once, it can be told `ErrFellBehind` for events from before its time.
