# core-64: the simulator misjudged two more undos past an earlier take-up

**Found by** a sweep of the simulator.

**How it showed.** Seed 132096173: "host 1 has lost what it had synced". Seed 132010527: "host 4 cannot undo its take-up".

**The cause.** The observer, as in [core-53](core-53-an-undo-past-two-take-ups.md). In the first, a replica was stale from one take-up until a second was undone, and so had promised nothing. It came back as the first had kept it, with a longer log and an earlier term than the stale one.
In the second, the last rollback found its mirror complete and kept nothing. The undo rightly refused what a restored disk had kept, which the observer excused only if something newer was kept too.

**The fix.** The observer remembers what an earlier take-up kept of any replica that is still stale, and whether a rollback has kept anything since the disk was put back. See [the changed checks](../../testing/changed-checks.md#after-the-testers).

**The test.** `TestAnUndoIsJudgedByAllThatEarlierTakeUpsHaveKept` has both seeds.

**The cost.** None. The engine and the draws have not changed.

## Two more

The next sweep found two more false alarms, whose seeds are now other runs (`TestTheObserverRaisesNoFalseAlarm`).
In seed 133045776 the earlier take-up was of a disk that had just been restored, so the observer had no record of what it kept. The undo brought that old replica back as unproven, as a start on the restored disk would have.
In 133054051 a mirror was [kept beside damage](core-52-a-mirror-kept-beside-damage.md) after it ran out of room, and the observer excused that only after a third injected error.

Both are mended. `TestAnUndoMayBringBackWhatARestoredDiskHeld` scripts the first, and failed with the same alarm. The second was mended by reading, and has no scripted case.
A third showed in an uncommitted tree, so no seed has it. A take-up was undone, and the store was rolled back again before any start. The replica that the observer held to its sync had been stale
since the take-up, and so had promised nothing. It came back unproven, as the undo restores it. That too is traced only by reading.
