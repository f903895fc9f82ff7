# core-60: an old copy of a survivor's store made a real recovery pass for a rehearsal

Closed: [an import is another cluster](../../design/an-import-is-another-cluster.md), and the rule below is deleted.

**How it showed.** Hosts 2 and 3 had met a recovery at host 4, and had missed its removal, which host 1 had. Host 4 then started on an old copy of its store. They elected host 1, and the history that was given up acknowledged writes.

**The cause.** Replicas that [have met a recovery](core-3-rehearsed-recovery.md) vote again once every voter has answered, since a real survivor never does. Any store with the right seat counted.

**The fix** (`isNoSurvivor`). A store counts if it is proven, or if it was until it met a recovery at a voter, which must then answer too. An old copy has no mark, so it is not proven.

**The test.** Both cases of `TestAnOldCopyOfTheSurvivorsStoreDoesNotRefuteItsRecovery` elected a leader without the fix. `spec/witness.pml` has the old copy, and refutes the former rule (`ANY_STORE_REFUTES`), which is also a planted bug.

**The cost.** After a rehearsal, a group without a proven majority needs a vouching if a voter that did not meet it has rebooted, or one met it between a reboot and its `Rejoin`. No format changes.

**What is left.**
- A recovery from a copy is refuted by the original, if that still has its mark, or is believed through a vouching or `TrustDisk` (`TestTheOriginalOfASurvivorsStoreDoesNotRefuteItsRecovery`, expected to fail).
  That run is a rehearsal in every byte, and `TestVotersThatHaveMetARehearsalServeOnceTheSurvivorsRealStoreAnswers` demands the opposite of it. So does a copy that was made while its store had met an earlier rehearsal (`TestACopyFromAnEarlierRehearsalDoesNotRefuteTheSurvivorsRecovery`, likewise).
  Hosts that are told of the recovery (`Config.Recoveries`, which package `fleet` sets) stop all the same.
- A voter that has missed its own promotion asks for no pre-vote, so it never learns that all have answered. If its group needs it, that waits for a vouching, which its status asks for
  (`TestAVoterThatHasMissedItsPromotionServesAfterARehearsalWithNoCommand`, expected to fail). Nothing is lost.

**Attack.** At first an unproven store counted once it had met a recovery at any voter of its own log. Someone else got the old history to elect a leader with one old copy that met it at a former voter
(`TestAnOldCopyThatMeetsTheRecoveryAtAFormerVoterDoesNotRefuteIt`), and with two that met it at each other's hosts (`TestTwoOldCopiesThatMeetTheRecoveryAtEachOthersHostsDoNotRefuteIt`).
Both pass now that the store must have been proven until then. The model refutes the former rule (`UNPROVEN_MEETING_COUNTS`).
In 50 orders of reboots and meetings among three voters, the group served, or a status asked for the vouchings that revived it. The mend added five to the runs that need one.
A second attack read that mend for a second meeting, a restart, a stale store and an old copy whose ticket was vouched for, and found nothing new. Its two tests fail without it, and the planted bugs are caught.
