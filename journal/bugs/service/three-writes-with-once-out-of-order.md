# Three writes with ONCE that seemed to run out of order

**Seen** by [an independent check](../../testing/last-record.md#again-at-d0ea8a41) at d0ea8a41, under faults, through go-redis's and ioredis's cluster clients and plain redis-py. Its record and its harness were not kept, so the three cannot be traced one by one.

**The likely cause is [service-158](service-158-a-read-ahead-of-once.md), in which no write is out of order.** A pipeline has a `GET` and then a write with `ONCE`, and the library sends it again.
The read runs afresh and sees all the pipeline's writes, while each write gets its first reply. An earlier harness of the same kind walks a pipeline's replies, and blames the first that is smaller than the one before. That is the write.

**The experiment.** The ledger of `test/e2e/wrapped_rig_test.go` ran with the wrappers taken out and `ONCE` on every write: sixteen clients, and twice each a reset, a one-sided reset, a late first attempt and a killed door.

| door | batches that broke a rule | of those, a leading `GET` that saw later writes |
|---|---|---|
| 4e5f285d | 38 | 38 |
| today's | 37 | 37 |

There were 9,995 batches in all. None without a read had a write that ran twice, out of order or behind a failure. A batch was judged only up to its first fault.

**What could truly reorder such writes,** by reading. The experiment had one door, so it could show none of these.

| way | now |
|---|---|
| A slot opened after a pause, and the rest of a pipeline ran behind an `UNKNOWN` write that landed later. | Time opens no slot. |
| redis-py's blocking cluster client split a pipeline between two doors, and ioredis 5 picked a door for each command. | Their wrappers keep to one. A client without a wrapper still can. |
| ioredis took what it had not sent to a new connection, behind a write that was refused on the old one. | Its wrapper refuses that. A client without a wrapper still can. |

**The three additions that ran twice** had no `ONCE`. Those are refused now, or are [never sent twice](../../design/marked-writes.md).
