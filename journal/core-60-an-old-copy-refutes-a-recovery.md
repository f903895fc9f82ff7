# core-60: an old copy of a survivor's store made a real recovery pass for a rehearsal

**How it showed.** Hosts 2 and 3 had met a recovery at host 4, and had missed its removal, which host 1 had. Host 4 then started on an old copy of its store. They elected host 1, and the history that was given up acknowledged writes.

**The cause.** Replicas that [have met a recovery](core-3-rehearsed-recovery.md) vote again once every voter has answered, since a real survivor never does. Any store with the right seat counted.

**The fix** (`isNoSurvivor`). A store counts if it is proven, or if it has itself met a recovery at a voter, which must then answer too. An old copy has no mark, so it is not proven.

**The test.** Both cases of `TestAnOldCopyOfTheSurvivorsStoreDoesNotRefuteItsRecovery` elected a leader without the fix. `spec/witness.pml` has the old copy, and refutes the former rule (`ANY_STORE_REFUTES`), which is also a planted bug.

**The cost.** After a rehearsal, a group without a proven majority needs a vouching if a voter that did not meet it has rebooted. No format changes.

**What is left.**
- A recovery from a copy is refuted by the original, if that still has its mark, or is believed through a vouching or `TrustDisk` (`TestTheOriginalOfASurvivorsStoreDoesNotRefuteItsRecovery`, expected to fail).
  That run is a rehearsal in every byte, and `TestVotersThatHaveMetARehearsalServeOnceTheSurvivorsRealStoreAnswers` demands the opposite of it. By reading, two old copies that have each met the recovered group at the other's host refute it too.
  Hosts that are told of the recovery (`Config.Recoveries`, which package `fleet` sets) stop all the same.
- A voter that has missed its own promotion asks for no pre-vote, so it never learns that all have answered. If its group needs it, that waits for a vouching, which its status asks for
  (`TestAVoterThatHasMissedItsPromotionServesAfterARehearsalWithNoCommand`, expected to fail). Nothing is lost.
