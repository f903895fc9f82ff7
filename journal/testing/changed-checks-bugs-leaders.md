# Checks that changed with the mends of leadership

| check | change | why it is as strict |
|---|---|---|
| `TestAVoterWhoseDiskKeepsHangingDoesNotTakeOverForAStrandedHost` | It is now `…TakesOverForAStrandedHostAtMostOnce`. | It demanded [pauses-3](../bugs/pauses/pauses-3-a-stranded-host.md): in the same scene, the expected failure needs that takeover. Its aim was that leadership does not go round. The new one allows one election where it allowed none. It runs 100 timeouts for 30, adds a slower disk and a preferred leader, and bounds the other host's writes, which the old one did not. |
| `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection`, `TestCutsThatKeepChangingPauseNoGroupOfFiveForTwoElectionTimeouts` | Scripts in place of lost seeds. | The seeds passed, and showed nothing. The scripts keep the bound of two timeouts, and fail without their fixes. |
| `TestAGroupServesThoughEachDialTakesThreeSeconds` | It runs on either clock. | The delay and the limit are the same. |
| The simulator | It closes a silent peer's connections when the detector says so. | The transport does. |
| `TestLeadershipDoesNotGoRoundAmongDisksThatStallByTurns` | It came with a fix [that was undone](../design/disks-that-stall-by-turns.md#what-was-undone), and is now an expected failure. Two tests of that fix's own rules went with it. | It is unchanged. A hung leader is now held to two timeouts, where one of those allowed 15. |
| `TestAnIdleLinkThatIsCutFailsATrialUntilItHeals` | It shares its last wait with `TestALinkThatOnlyTheOtherEndCanDialPassesATrial`. | Only in that test does the other end keep the link connected. Here the first must dial again by itself. |
