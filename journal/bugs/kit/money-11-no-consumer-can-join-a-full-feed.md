# money-11: no consumer could start in a full feed

**Who found it.** A tester of the kit, and a tester of load.

**How it showed.** Once a feed had reached its size, 18 to 20 of 20 new consumers got `ErrFellBehind` at once, and again after `Skip`.

**The cause.** `Skip`, which a new consumer also uses, put the cursor on the oldest event. The next event dropped that one before the consumer had read it.

**The fix.** `Skip` leaves the cursor alone, and stores a pardon. The consumer uses it up with the very read whose events it then handles. [The design](../../design/kit-cursors.md) says why that needs no level.

**The cost.** Two more writes in each group when a consumer starts behind. A host of 0.1.0 shows an unused pardon as a consumer.

**The test.** `TestAConsumerCanStartAndSkipInAFeedThatKeepsDroppingEvents`.
