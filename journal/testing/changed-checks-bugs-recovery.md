# Checks that changed with the fixes of forced recoveries

| test | old check | new check | why |
|---|---|---|---|
| `TestOnlyGroupRecoverFinishesARecoveryThatWasCutOff` | The rerun named no host as dead, though host 6, a voter of the survivor's old log, was silent. | It names host 6, as the first run did. No assertion changed. | A rerun that gives up a silent member unnamed is [fleet-30](../bugs/fleet/fleet-30-a-rerun-undoes-later-writes.md). `TestARepeatedRecoveryOfAnUnlistedGroupNamesTheHostsThatItGivesUp` demands the refusal. |
| `TestAHistoryThatTheRecordLacksStopsThoughItHasSeveralVoters` | To set up, it added a voter to a survivor that was on no record. | Only the survivor's process is told of a record first, and forgets it when it stops. The state that is tested, and the assertion, are the same. | The old set-up was the rest of [fleet-29](../bugs/fleet/fleet-29-an-unlisted-groups-recovery.md), and is now refused. |
| the two tests of the advice to vouch, in `fleet/status_test.go` and `test/e2e/acceptance_test.go` | "were not restored from a backup" | "were not restored from a backup since they last ran" | The old words forbade the only way on to an operator whose host had rebooted just after a restore ([fleet-40](../bugs/fleet/fleet-40-a-reboot-while-a-recovery-regrows.md)). |
| the simulator's `excusesStop` and `checkErase` | Only a replica that a later history replaced might stop, and be erased. | So may the survivor of a recovery that its group has gone on without. `checkSetAside` still demands a durable copy. | That is the yielding of fleet-30. A stop of any replica of the old history still fails the run. |
| the simulator's `recoverByForce`, for seeds that six divides, in groups of three voters or more | The recovery was recorded, and the group regrown. | It is never recorded. `recoverFrom` awaits only the survivor's host, and `goOnWithout` then the whole world. | No run abandoned a recovery before. The other seeds finish theirs as they did. |
| `fleet/wide_test.go`, `internal/raft/recovery_test.go`, and the planted bugs `recovery-ignores-followers` and `recovery-not-reserved` | | They follow a new key, a new argument and moved code. | Mechanical. |
# Checks that changed with the fixes of recoveries

| test | change | why |
|---|---|---|
| `TestTheDirectoryCanBeRecoveredAfterARecoveryThatWasKilledAsItToldTheHosts` | `testenv.Once` in place of `sync.Once`. It waits until all three replicas have stopped, and not only the first. It also carries the plan out. | A goroutine that waits for a mutex stops the fake clock, and the test hung. In one run of 20 the old leader had not yet heard of the record, and a plan is rightly refused beside a leader. |
| `TestAReplicaThatWasGivenUpAndCannotBeExportedIsRecoveredFromAsTheRunbookSays` | It demanded a refusal to recover from a replica that was given up. It now demands a refusal until the lost survivor is named dead, and a plan that names the loss. The steps by hand are run as before. | That refusal was [fleet-46](../bugs/fleet/fleet-46-a-record-that-is-half-told.md). |
