# Each election cost more than the last (core-34)

**How it showed.** A group without writes changed its leader again and again. The first 2,000 elections wrote 15 MiB to each disk, and the next 2,000 wrote 46 MiB.

**The cause.** The state record names each term in the log, and an election writes it several times. The log was cut only by its bytes, and an election adds 32 of those, so it could reach two million terms.

**The fix.** Entries before the newest 1,024 terms are expendable, and a snapshot is taken if none covers them.

**The test.** `TestTheStateRecordOfAGroupThatOnlyElectsLeadersStaysSmall` found all 3,072 terms without the fix. With it, each 2,000 elections in the case above write about 24 MiB.

**The cost.** A snapshot every 1,024 elections at most, and a follower that has missed so many needs one.

**Attack** (by reading). It held: nothing is dropped beyond the snapshot, a leader still keeps what live followers lack, and one snapshot ends the need for 1,024 terms.
