# A second reading of the late changes to checks

The reader, a model, wrote none of these changes. It read the lists for admission and for false successes against their diffs since 396c5f15, and every check that changed from d86b2601 to ee9b7562. It ran only what is marked as run.

## Not as strict

| check | verdict |
|---|---|
| `TestOldDisksAskTheHostsThatTheirLogsDoNotName` | **Looser.** The demands are the same, but CI no longer runs it on the real clock and sockets. There it read an old value in at least five of 80 processes on a very busy machine. The documented limit of 1.5 timeouts would explain that, but nobody has traced it, so the old form is not shown to be wrong. It should stay as an open sighting. |
| `TestADoorRefusesAWriteThatHasQueuedForLongWhileItsGroupServesOthers` | The same demand, of a group that answers steadily. Its old case now has the opposite demand, in `TestADoorDoesNotTakeTheBacklogOfAnElectionForOverload`. Accepted, since that case was an election. Run: each test fails without its rule. |
| The torture's replacement | A little narrower: where neither host holds anything, it no longer goes through `ReplaceHost`. Accepted, since that call now fails on purpose, and has a test of its own. |

## As strict, or stricter

| check | verdict |
|---|---|
| `TestLatencyOfATenthOfATimeoutIsNotTakenForOverload`, deleted | Stricter. Its three trips are in two ordinary tests, with the same helpers and four more trips. |
| The layouts of `Heartbeat` and `Forward` | Stricter. Every earlier field keeps its value and place. |
| `TestNeitherAPlainForwardNorACommitDowngradesAHost`, `TestABackupKeepsAnEarlierOneThatHasAGroupWhichItLacks` | As strict. Each demands an error with given words, and keeps its last assertion. |
| `TestTheWayBackTo93481c62IsBlockedWhileAHostIsAtNewAddresses` | Stricter. |
| `window-held-by-a-stuck-group`, `back-with-a-host-cut-off.sh`, `TestNoStrangerIsClosed…`, the tests that take a claim, and the two of a missing old program | The same. The list's "four tests" are four calls. |
| `TestARepairPlacesOnlyWhatFits` | The same demand. Its groups now also have a kind, which the list does not say. |
| `TestNoOfflineToolChangesWhatTheNextStartMakesOfADisk` | Stricter. Each fate has one right answer, where some had two. |
| `TestASalvageNamesEveryGroupThatItLeavesOut` | Stricter. It keeps both cases, adds two, and forbids naming a group that was kept. |
| `TestAnIdleLinkThatIsCutFailsATrialUntilItHeals` | Stricter. The other end no longer helps. |
| `TestIORedisIsToldOfOnlyOneDoorToFallBackOn` | Stricter by one case. No case gives a version below 6. |
| `TestNothingRunsOfALongPipelineOfNodeWithLargeValuesBehindAFailure` | Stricter: 1,600 pieces for 900, at the same rate. Run: the old form still passes, and both fail if a refused value's bytes are not counted. |
| The simulator: a full disk as a mirror's error | Stricter. It counts only if the mirror has failed for lack of room. |
| The model of founding | No assertion changed, and it allows more schedules. As core-54 says, one refutation in `checks.txt` has not been seen to finish since. |

## A weaker guard that no test shows

05a3618d lets a successor of ioredis with a few large values pass. It also lets a resend pass whose large values come in bursts.
Run, on the fake clock: after a busy ioredis is killed, a resend has one `INCR` that its notice does not name, then 1 MB every 100 ms for 1.5 s, then a named write. The `INCR` counts twice. With the earlier rule it is refused.
This widens the known failure of a resend that trickles in. `TestNothingRunsOfAResendWhoseUnnamedWritesAreFewButLarge` sends without such gaps, and still passes.

## From f6815574 to 56b6c745

Another model read most of the changes to existing checks, and ran none. It did not read the files of expected failures, or the ends of long changes.

| check | verdict |
|---|---|
| The simulator excuses a refused undo once a peer has shown the disk old. | The old check was wrong. The new one is **looser than it need be**: the excuse lasts until the host's record of its loss is cleared, whichever backend is refused. |
| Its operator accepts stores while the groups are probed, and deletes an anchor's `.store` file. | Accepted. Both are documented steps. |
| It lets a removed replica be set aside, remembers a store before its salvage, and takes a copy's incarnation from its store. | Accepted. The first demands a durable copy. |
| `TestAfterABlackoutAGroupNeedsNoOperatorThoughOneOtherHostIsDead` has lost its two empty hosts. | **Looser,** since the product now waits for those. That is a cost of a fix. |
| `TestAResendThatHasPassedForANewClientIsStoppedSoonAfterItsFirstNamedWrite` resends at another door. | The same demand. |
| `TestASlotMayBeReadAfterAPauseBehindAFailureInALargePipeline` | It is now an expected failure, since its rule was undone. |
| The tests of a partial backup, of two syncs, and of what a salvage of Pebble keeps | As strict, or stricter. |
