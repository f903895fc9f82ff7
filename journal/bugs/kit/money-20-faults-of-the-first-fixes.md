# money-20: nine faults in the first fixes of the kit

**Who found it.** A tester who attacked those fixes on real processes. The scripts are in `test/scripts/bugs/money`.

| script | how it showed | cause, fix and cost | the test |
|---|---|---|---|
| 1 | After a split, new consumers of a full feed still failed. | [cursors](../../design/kit-cursors.md) | `TestANewConsumerOfAFullFeedGetsAMovedKeysEventsInOrder` |
| 2 | A dated id paid twice after `KeepIDs` was raised. | [money-5](money-5-a-retry-in-time-pays-twice.md) | `TestAnExpiringIDNeverRunsTwiceThoughKeepIDsIsRaised` |
| 3 | Status said that timed writes were refused, while they worked. | [time](../../design/carried-time.md) | `TestStatusSoonForgetsThatAHostHadNoTime` |
| 4 | Dead hosts outside a group added a second to its payments. | [time](../../design/carried-time.md) | `TestHostsThatAreKnownToBeSilentDelayNoWrite` |
| 5 | A limit of 0 was stored as no limit. | [money-4](money-4-types-that-drop-amounts.md) | `TestATypeThatWouldLoseAFieldCannotBeDeclared` |
| 6 | A stale survivor hid a move. | [money-17](money-17-moved-keys-need-their-old-group.md) | `TestAKeyThatHasMovedDoesNotNeedItsEarlierGroup` |
| 7 | A jump of all clocks beside one restart lapsed a hold. | [time](../../design/carried-time.md) | `TestOneHostThatCarriesTheTimeOutweighsAJumpOfEveryWallClock` |
| 8 | Beside a frozen follower, a failing read took 10 s. | [money-15](money-15-cuts-lost-or-changed.md) | `TestARequestThatFailsAtTheOtherMembersDoesNotWaitLongForOneThatIsSilent` |
| 9 | A consumer needed every former giver for ever. | [money-12](money-12-events-out-of-order.md) | `TestAConsumerThatIsPastAMoveDoesNotNeedTheGiver` |

Two of the tester's leads were fixed too. A first start that was interrupted left cursors without pardons, so `Skip` now stores all pardons first (`TestAConsumerWhoseFirstStartWasInterruptedCanStartInAFullFeed`).
And a generic type that encodes all of itself beside an embedded time was refused.
