# core-20: a new seat for a live voter stopped a group that had a quorum

**How it showed.** Someone attacked `hasLostAcceptance`, of [storage-1](storage-1-originals-beneath-volumes.md). One store of three lost its acceptance, and another voter died within the round trip of the `Rejoin` that followed.
The two that were left, both sound and proven, elected nobody until the third was back. No vouching helps, since the seat is gone. Nothing was lost.

**The cause.** The leader took the entry [back](core-5-stray-store.md), but had already sent it to the voter that it unseats. That one then had the longest log, by which it was stale.
The leader also counted on a voter that had said that it was about to stop, which it does not for a move.

**The fix.** Such a voter is sent no entries until its `Rejoin` is committed (`isLosingSeat`), like one that a stray store displaces. And a draining voter is not counted on (`canSpare`).

**The tests.** `TestANewSeatForALostAcceptanceDoesNotStopAGroupThatLosesAVoterWithinItsRejoin` and `TestANewSeatForALostAcceptanceDoesNotRestOnAVoterThatIsAboutToStop` saw no leader without it, and see both serve with it.
The seats model now has the step (`reseats`), for any proven member, whatever it says. Safety and healing hold.

**The cost.** That voter lags for one commit. No format changes. Speed was not measured.

**Two more cases** within the same round trip, each with a test that saw no write served.
- The leader unseated itself, one follower had the entry, and the other died (`TestALeadersOwnNewSeatDoesNotStopAGroupThatLosesAVoterWithinItsRejoin`).
  Such a leader now hands over, and its successor appends the entry (`mustBeReseated`). It keeps its seat while every other voter is less fit, since that one might hand back first.
- The third voter's disk hung, and it still answered (`TestANewSeatForALostAcceptanceDoesNotStopAGroupInWhichADiskHangsWithinItsRejoin`). The leader now steps down after a timeout without a commit, and takes the entry back, as for a stray store.
  With that alone, a disk that always takes over a timeout caused elections (`TestANewSeatForALostAcceptanceCausesNoElectionsBesideASlowDisk`). So the entry is appended only if the others have synced and answered within three quarters of a timeout.

Both only put the entry off, or cut it, which the seats model already allows at any time. They cost one handover or one election, and the store keeps its accepted seat while the others are that slow.

**Left.** Among four or more voters, a follower that is needed may have the entry (`TestANewSeatForALostAcceptanceDoesNotStopAGroupOfFourThatLosesAVoterWithinItsRejoin`, expected to fail).

The rule was kept, since without it writes may come to rest on an original that the next mount hides.
