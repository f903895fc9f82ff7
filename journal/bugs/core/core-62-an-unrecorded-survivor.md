# core-62: the survivor of a recovery that was cut off served on after a second one gave it up

Closed: [histories are totally ordered](../../design/ordered-histories.md), and the rules below are deleted.

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** `group recover` was cut off after host 6 had rebuilt the group, and host 6 died. A second recovery, from host 7, named it as dead. Host 6 returned and fetched the directory. It then answered with an old value, and acknowledged a write that the group never saw. Status blamed host 7.

**The cause.** A host stopped only what the [record of recoveries](../fleet/fleet-3-given-up-hosts.md) lists, or what a listed one descends from. The first recovery was never recorded. Its survivor was a quorum by itself, so it met no replica of the second either.

**The fix.** `givenUp` in `internal/replica/history.go`. A sole voter also stops if its group has a record, and it neither is the last on that nor was made from it. The leader of the last has it set aside when its host is added again.
A recovery from an old backup makes just such a rival, and must run until it is recorded. So a process spares what it has itself recovered while it knew the same last record.

**The test.** `TestTheSurvivorOfAnUnrecordedRecoveryStopsOnceAnotherIsRecorded` found it leading without the fix. The simulator and the models have no record of recoveries, and no rule on who votes has changed.

**The cost.** If a recovery from a backup that is older than the last recovery is cut off, and its survivor then restarts, that stops. It must be recovered from as the runbook says of any replica that was given up. A group whose history is an unrecorded rival cannot be moved while one of its placed hosts is silent. No format.

**Attack.** Another tester found three flaws on real processes. The tests are in `fleet/unrecorded_recovery_test.go`, and each failed before its mend.
- A repair gave an unrecorded rival more voters, and left it unrecorded, so that a later recovery did not stop it. A move now records any recovery that the record has neither listed nor given up.
- A group of one voter had no way to finish a recovery that was cut off, so the fix stopped it at its next restart: see [fleet-27](../fleet/fleet-27-a-sole-voters-recovery.md). Status now asks for the rest.
- After the directory was restored from a backup, the fix stopped a sole voter that was two recoveries ahead of the record. To spare a higher count of recoveries was tried, and undone.

**Second attack.** A third tester lost a write through each of two of those mends. Each has a test that failed first.
- With the higher count spared, the survivor of two unrecorded recoveries served on (`TestTheSurvivorOfTwoUnrecordedRecoveriesStopsOnceAnotherIsRecorded`). A stop that loses nothing is the lesser harm.
- A restored directory had forgotten a history, and a later recovery gave that up. Adding one of its hosts then recorded it as the last, and the true history was set aside. A move now refuses a rival whose leader is not placed (`TestAMoveDoesNotTakeUpAnUnrecordedRivalOnAHostThatIsNotPlaced`).

**Third attack.** That refusal also met a sound group which a restored directory had forgotten to be recovered and moved, and advised erasing it. It now comes only if a placed host is silent, or holds another history that was not given up (`TestAMoveTakesUpAnUnrecordedHistoryIfNoPlacedHostHasTheRecordedOne`, which failed first).
The same tester then lost a write through a rival whose leader was placed, since the recorded recovery had been cut off before its first move. The leader's place no longer counts (`TestAMoveDoesNotTakeUpAnUnrecordedRivalThoughItsHostIsPlaced`, which failed first).
And through a placed host that had rebooted without its volume, so one whose store is not accepted counts as silent. The price is that a dead host must be started on an empty folder, and accepted, before such a group moves (`TestAGroupWhoseHistoryIsNotOnRecordMovesOffADeadHost`, expected to fail).

That tester ran each case again on the mends, and followed the refusal's advice, which worked. Nobody new has attacked the last two.

**What is left.** If the second recovery is cut off too, neither is on record, and both survivors serve (`TestTheSurvivorOfAnUnrecordedRecoveryStopsThoughTheNextIsCutOffToo`, expected to fail). To mend that, the directory would have to record whom a recovery gives up before it begins, and take that back if it is refused. That was not tried.
A history that a restored directory has forgotten is not stopped if it has several voters (`TestAHistoryThatTheRecordLacksStopsThoughItHasSeveralVoters`). To stop those would stop every sound group that was recovered since the directory's backup.
That is what happens to a sole voter, unless it is just one recovery ahead (`TestASoleVoterThatIsAheadOfTheRecordServesOn`). It loses nothing, and is recovered from as the runbook says. Both tests are expected to fail.
Like any host that was given up, it serves until it hears of that. If the group is the directory's, and the survivor had already published its own, it takes no other, and so never hears: keep it off, as the command says.
