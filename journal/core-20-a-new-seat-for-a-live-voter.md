# core-20: a new seat for a live voter stopped a group that had a quorum

**How it showed.** Someone attacked `hasLostAcceptance`, of [storage-1](storage-1-originals-beneath-volumes.md). One store of three lost its acceptance, and another voter died within the round trip of the `Rejoin` that followed.
The two that were left, both sound and proven, elected nobody until the third was back. No vouching helps, since the seat is gone. Nothing was lost.

**The cause.** The leader took the entry [back](core-5-stray-store.md), but had already sent it to the voter that it unseats. That one then had the longest log, by which it was stale.
The leader also counted on a voter that had said that it was about to stop, which it does not for a move.

**The fix.** Such a voter is sent no entries until its `Rejoin` is committed (`isLosingSeat`), like one that a stray store displaces. And a draining voter is not counted on (`canSpare`).

**The tests.** `TestANewSeatForALostAcceptanceDoesNotStopAGroupThatLosesAVoterWithinItsRejoin` and `TestANewSeatForALostAcceptanceDoesNotRestOnAVoterThatIsAboutToStop` saw no leader without it, and see both serve with it.
The seats model now has the step (`reseats`), for any proven member, whatever it says. Safety and healing hold.

**The cost.** That voter lags for one commit. No format changes. Speed was not measured.

**Left.** Within the same round trip the group still stops, as in core-5, and each case has a test that is expected to fail.
- The leader unseats itself, one follower has the entry, and the other dies (`TestALeadersOwnNewSeatDoesNotStopAGroupThatLosesAVoterWithinItsRejoin`). The group waits for that one, or for a recovery.
- The third voter's disk hangs, and it still answers (`TestANewSeatForALostAcceptanceDoesNotStopAGroupInWhichADiskHangsWithinItsRejoin`). Stopping that host ends it.
  A leader could step down for this too. But the next would append the same entry, so a disk that always takes over a timeout could cause election after election. That was not tried.

The rule was kept, since without it writes may come to rest on an original that the next mount hides.
