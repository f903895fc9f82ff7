# fleet-65: one member's key can stop any group, by a false record of a recovery

Open, but no longer for good.

**Found by** the design of [ordered histories](../../design/ordered-histories.md).

**The cause.** Hosts hand the record to each other, so that a restored directory learns it back.

**What is mended.** Since [fleet-46](fleet-46-a-record-that-is-half-told.md), `group recover` brings such a group back with all its writes (`TestAGroupThatAFalseRecordHasStoppedIsRecoveredWithAllItsWrites`).
That failed if the record or a reservation named the last of all epochs. Now the command first strikes out each entry from epoch 0xf8000000 up that is later than every replica's, with a mark among the reservations.
No clock gives such an epoch, so a true record cannot be struck (`TestAGroupIsRecoveredWhicheverEpochAFalseRecordNames` failed without this). Hosts of 93481c62 ignore the marks, and stop the recovered group's replicas.
By reasoning, a fixed ceiling on epochs would not do, since the liar names the ceiling; nor one that rises with the clock, since a wrong clock would refuse a true record.

**The attempt that failed.** We let only operators hand a record over. The expected failure then passed, and `TestARestoredDirectoryLearnsTheRecordBackFromTheHosts` failed, in which a restored directory must stop the hosts that a recovery gave up.
That trades an outage by a member that lies for wrong answers where nobody does. The key could also still put the record into the copy that others fetch from it, or send a Raft message of a later incarnation.

**Left to try.** Records that the operator signs, with no replica heeding a later incarnation that lacks one. The records of 93481c62 are unsigned, and a signature must outlive its certificate and its authority.

**The test.** `TestOneHostsFalseRecordOfARecoveryStopsNoGroup` is expected to fail.
