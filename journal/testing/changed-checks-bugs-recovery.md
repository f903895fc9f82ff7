# Checks that changed with the fixes of forced recoveries

| test | old check | new check | why |
|---|---|---|---|
| `TestOnlyGroupRecoverFinishesARecoveryThatWasCutOff` | The rerun named no host as dead, though host 6, a voter of the survivor's old log, was silent. | It names host 6, as the first run did. No assertion changed. | A rerun that gives up a silent member unnamed is [fleet-30](../bugs/fleet/fleet-30-a-rerun-undoes-later-writes.md). `TestARepeatedRecoveryOfAnUnlistedGroupNamesTheHostsThatItGivesUp` demands the refusal. |
| `TestAHistoryThatTheRecordLacksStopsThoughItHasSeveralVoters` | To set up, it added a voter to a survivor that was on no record. | Only the survivor's process is told of a record first, and forgets it when it stops. The state that is tested, and the assertion, are the same. | The old set-up was the rest of [fleet-29](../bugs/fleet/fleet-29-an-unlisted-groups-recovery.md), and is now refused. |
