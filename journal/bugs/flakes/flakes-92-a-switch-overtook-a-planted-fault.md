# flakes-92: a switch overtook a fault that a test had planted for the mirror

**Who found it.** A run of CI.

**How it showed.** `TestAFailedChangeToAPebbleMirrorIsNoMismatchAndTheSwitchStillComes/344` failed once. The failed sync of a table stopped the store, since Pebble was the authority by then.

**The causes.** There are three ways to that message. The log does not show which it was.

| cause | shown by | fix |
|---|---|---|
| The test asked for the switch as soon as its hook had run. A compaction, or Pebble's remover of files, may then still be on its way back with the error. | 2 of 800 cases on a crowded core, with a slower hook. With a hook that waits for the switch, 4 of 140. | The test first waits until that goroutine has left the backend's change. With the waiting hook, all 140 then pass. |
| A paced sync waited for the budget before it returned its error, and a switch ends such waits. **This one is the product's.** | `TestAPacedSyncThatFailsDoesNotWaitForTheBudget`: 10 s. | A failure is returned at once (`disk/paced.go`). |
| The test ordered a migration and called it off while the store ran, so the store could switch in between. | A sleep between the two commands. | `beginMirror` gives both before the store runs, and refuses a running one. That found one more such test, `TestASnapshotThatWasBegunBeforeASwitchEndsWellAfterIt`. |

A Pebble that has been told of a failure is never switched to: its sync, its flush and the reading of its records all fail under the hold. The test still asks for the switch whether or not the store has noticed.

**What is left.** A background write that is in flight during a switch can fail after it. The host then stops, as for any failed write of its authority, and loses nothing.
To have the switch wait for such writes was rejected: the next one can fail as well, and one that waits for room would hold up the switch.
