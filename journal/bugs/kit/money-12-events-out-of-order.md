# money-12: after a split, a new consumer got a key's events in the wrong order

**Who found it.** A tester of the kit. The hang was that tester's lead.

**How it showed.** The new group's feed had filled up, while the old group still had the keys' earlier events. A new consumer got 4,500 of 16,155 events after a later event of the same account.

**The cause.** The record that makes a consumer wait for the giver lies at the move's place in the feed. `Skip` moved the cursor past it, and the query returns only the records from the cursor on.

**The fix.** A cursor now passes dropped events only once their records are met. The first fix had the query return all earlier records instead, and a tester showed that every consumer then needed every former giver for ever.
A consumer that skips the awaited events waits for whatever preceded those, in third groups. The model test found that need, as a hang of the first fix.
A consumer also stops waiting once the giver's next event is later than its own, since the giver has then lost the awaited ones in a recovery. Before, a move back to such a giver left two feeds waiting for each other.

**The cost.** None in steady use. For a key that has passed through a group whose events are all dropped, the order needs upgraded hosts.

**The tests.** `TestAConsumerGetsEachKeysEventsInOrderOrIsToldThatItHasMissedSome` and `TestTwoGroupsFeedsDoNotWaitForEachOtherAfterTheGiverHasLostEvents`.
