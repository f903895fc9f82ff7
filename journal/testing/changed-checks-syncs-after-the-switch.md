# Checks that changed with the syncs after the switch

[The design](../design/syncs-after-the-switch.md) gives flat a second form of witness. The first is still used, so its tests stay. None was removed.

| check | change | why, and what covers the new form |
|---|---|---|
| The rig's "twin" and "third" | They do not preview. | They stand for a new backend. |
| Fifteen tests and helpers of `internal/store` that call `withNotes` or `notedWayBackSpied`, `TestARollbackFindsTheMarkWhereTheHostLastKeptIt`, and the case "Entries" of `TestAMirrorThatIsSlowOrHangs…` | Their way back does not preview. Nothing else. | They act on `WITNESS`, its notes, or the read-back. `in_step_test.go` has the same cases for the flag. |
| `loseWitness`, the simulator's loss of a witness, and `TestAMirrorThatLacksASavedWriteIsNeverTakenUpAsComplete` | They know the flag as well as the file. | |
| The setups of `cut_by_take_up_test.go`, and the case "stale" of `TestATakeUpThatCrashesAtAnyStepCanBeRunAgain` | They lose the witness. | They needed a stale take-up, and got it from the moment without a witness after a switch, which is gone. |
| "with no room for the witness", in `…WheneverStatusSaysThatItCan` and `…WheneverTheMirrorWasAttached` | `STORE.tmp` finds no room, in place of `WITNESS.0`. | `TestANoteThatCannotBeSyncedCostsOnlyTheWitness` keeps the other. |
| `TestBeginningAWitnessDoesNotDetachTheMirrorOnASlowDisk` | It runs with both forms. | |
| `test/scripts/driver/rollback-misses-the-mark.sh` | Pebble goes into a second folder. | The witness is then a file, which the script can delete. |
| The simulator | Its old backend previews only on even seeds. | So it runs both forms, and still catches `dual-mark-omits-the-mirror`. |
| `switch.pml` | A mirror that is in step must have a sync number to be complete. | The code has always refused one below `STORE`'s. |
