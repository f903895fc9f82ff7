# Damage to the newest part of the log, or to STORE, while a host is down

**What happens.** One bit turns in `STORE`, or in the part of the log that a start replays. The host refuses the whole store, and changes nothing. An operator moves the files away, and peers refill every replica.
This was said of Pebble's log. It is as true of the flat files since their last checkpoint.

**The risk.** One bit costs a host's refill and a command, against promise 64, which says that a damaged entry is repaired. Where the host has the last copy, as in a group of one, all its data is out of reach, against promise 15.

**The argument** was that the damaged record may be a vote or an acknowledged entry, and nothing else on the host says which. To open without it would be to forget a promise.

**What was tried against it,** by someone who had not written it. The argument shows that a host must not count as if nothing had happened. It takes for granted that each record is stored once, which is a choice.
- *`STORE`* is small, and seldom written. With two copies, both synced before a change takes effect, either would do.
- *After a clean stop* there need be nothing to replay. With a pass of the scrub just before the stop, which makes a checkpoint or a flush, both backends opened in spite of the same bit. A clean stop does not do that.
- *After a kill* the record is lost, unless each batch is written twice or with parity, which costs every write. But the host could keep what lies before the damage, and start stale by itself, as after [a stale take-up](stale-take-up.md).

**Verdict. Refuted, for the most part: these are open bugs.** All that cannot be mended is that a host whose only copy of a record is damaged must catch up from its peers before it counts. None of the remedies has been built.
These tests are expected to fail:
`TestOneBitThatTurnsInSTOREWhileAHostIsDownDoesNotCostItsReplicas`, `TestOneBitThatTurnsInTheLogAfterACleanStopDoesNotCostEveryReplica` and `TestOneBitThatTurnsInTheLogAfterAKillDoesNotCostEveryReplica`.
