# The second reading of the checks that changed since 93481c62

Five independent testers, all models, read the changes to tests, models and the simulator's rules, each beside the fixes that it attacked. They did not run them. They accepted every change as at least as strict, but for these.

| check | verdict | what became of it |
|---|---|---|
| `paysThePrice` in the simulator | Weaker: its operator may vouch in more cases. | Narrowed to groups with a dead learner. That is the cost of [core-10](../bugs/core/core-10-old-disks-of-a-smaller-group.md). |
| the planted bug `standing-witness-not-awaited` | Weaker: the simulator no longer catches it. | Its check in package raft remains. |
| `checkErase` and `excusesStop` in the simulator | Looser, for a survivor whose recovery was abandoned. Two readers found that needed. | Kept. |
| the test that a door inside a host opens no connection | Looser, since such a door now reaches the keepers of [notices](../design/resends.md). | See [the door's list](changed-checks-bugs-door.md). |
| `TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey` | As strict on order, and looser on time. | Kept. |

These checks are not in 93481c62. Each came with a fix, and was cut back when that fix was.

| check | what it lost |
|---|---|
| `TestOldDisksAndAVoterThatHasMissedItsRemoval…`, and the cases with a removed voter in `TestOldDisksFromBeforeAGroupGrewLoseNoSavedWrite`, the simulator's test of growth and `growth.pml` | The roll call no longer asks every host, so that loss is open again, with an expected failure. `growth.pml` has since gained removals, and the exemption for taking back a voter. |
| three tests of the roll call's other hosts, and the demoted learner in `TestALearnersEntryThatNoVoterHas…` | They went with that rule. The reader asked for the first two to return with learners, and for the last case too. All three are now in `internal/raft/rollcall_test.go`. |
| `TestASecondUpgradeDoesNotCancelOneThatIsPending` | It is an expected failure, since [its fix was undone](../bugs/library/library-28-a-second-upgrade.md). |
| `TestACrashOnANewBackend…AfterAReboot` | A reboot in good order now clears the record of a crash. |
