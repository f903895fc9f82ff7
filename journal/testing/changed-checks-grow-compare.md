# Checks that changed with the kit's messages, comparing and recoveries

| check | change | why it is as strict |
|---|---|---|
| `kit/testdata/format-1.*` | Written anew for the trail and the marks. | The kit's formats are not frozen yet. The test is the same. |
| `kit/format_test.go`, `outbox_test.go`, `move_test.go` | `Deliver` and `Work.Owned` take a `SlotSet`. | No assertion changed. |
| `move.TestTheFormatsKeepTheirGoldenBytes` | It sets the new, random `Recovery` to 0 before it compares, and holds the new fields too. | All earlier bytes are the same. |
| `kit.TestAForcedRecoveryFromAnyStep…` | It reopens the groups before it counts the slot's servers. Before that it demands that a slot which is served has its row, and that one is closed only where rows can be missing. | The old test let the slot be served without its row. Its other assertions are unchanged. |
| the same, case "both" | The giver's mover is held until both groups are back. | The case means one moment. By a race, the mover could read the taker in between, which is two recoveries in turn and loses the row. The old test would have failed then too. The new `TestASlotHasAGroupThough…` has that order. |
| `kit.TestARecoveryWhileAnotherGroupSettles…` | It reopens the groups before it counts. | It still demands exactly one group. |
| `e2e.TestEachSlotHasOneGroupAfterARecovery…`, case "taker" | It demands that the slots are refused and named in status, and runs `group reopen`, before the same writes. | It only adds. |
| `kit.TestNoMessageOrAnswerLeavesALeaderOnProbation`, which is new | Only the sender's hosts are on probation, of six, and the receiver is read. | In its first form the receiver was on probation too, so it passed without the fix of the courier. |
| `fleet.TestTheLastRightStateIsNotSetAside…`, which is new | It ends the probation by `EndProbation`, and no longer by a rollout with `NoCompare`. | That is the way that the manual now gives. No assertion changed. |
| the rig's stage `doors` | `group/reopen` is among the orders that only an operator may give. | It only adds. |

New and expected to fail: `TestNoAnswerLeavesALeaderOnProbationThoughItHasNoSuccessor`. New and only in `make test-full`: `TestRandomRecoveriesAmidMovesLeaveEachSlotOneGroup`, whose runs do not repeat.
After its first push that test gained a demand that the groups settle, and a second round of reopening. For some minutes it also let a millisecond pass before each recovery, which hid a failure. That is taken back, and the failure is mended.
