# money-1: payments after a forced recovery were debited and never credited

**Who found it.** A tester of restores and recoveries.

**How it showed.** A survivor had missed one payment, and ran with a clock an hour slow. After `group recover`, 20 payments were acknowledged. The payer paid 2,000 cents, the shop got none, and status was healthy.

**The cause.** Only the clock kept a recovered group from reusing message numbers, and a sole voter's clock was the group's time. The receiver dropped the new messages as duplicates.

**The fix.** Before a recovered group settles, its leader reads every other group's time, and writes a tick above the highest (`overtake` in `kit/duties.go`). A receiver's marks never exceed its time, so no number repeats, whatever the clocks show.
The tick is an ordinary entry, so no level is needed. A replica of 0.1.0 cannot tell its time, and is skipped; a leader of 0.1.0 writes no such tick. [The agreed time](../../design/carried-time.md) also no longer rests on the survivor's clock.

**The cost.** One read of each group, and one entry, for each recovery.

**The test.** `TestAMessageSentAfterARecoveryArrivesThoughTheClocksHaveGoneBack`.
