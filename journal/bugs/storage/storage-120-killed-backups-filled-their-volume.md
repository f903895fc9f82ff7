# Backups that were killed filled their volume

**How it showed.** A volume had room for two and a half backups. Three runs were killed part-way, and every later run failed for lack of room.

**The cause.** `storage backup` and `store export` drew a new temporary name each time, and nothing deleted the earlier ones. `afloat backup` deleted them only after it had fitted beside them.

**The fix.** `disk.NewDraft` makes a locked folder, and first deletes those of the same prefix whose locks are free. Both kinds of backup, exports, `replay` and `certs` use it.
A dead draft is renamed before it is deleted. A shared volume may not show another machine's lock on a folder, and that run must then fail, and not finish a folder that has lost files.

**Tests.** `TestANewDraftDeletesThoseOfDeadRunsAndNothingElse` and `TestRunsThatBeginTogetherKeepTheirDrafts`. On real processes, `storage backup` now passes that story.
With `afloat backup` the same script still fails, for another reason. It kills a run once the volume's use has grown, which now never happens in the third night, so that run succeeds. The volume then holds two whole backups, and has no room for a third. With one kill, whose draft is too large to stay, it passes.
