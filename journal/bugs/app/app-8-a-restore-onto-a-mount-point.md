# app-8: the documented restore moved the store's folder, which may be a mount point or a link

**How it showed.** With the shipped unit the folder is the mount point. The `mv` of step 2 fails with "Device or resource busy", and the import is refused. If the folder is a link to a volume, the link is moved, and the store is imported onto the disk beneath.

**The cause.** The page took the folder for a plain one, as the runbook did in [driver-3](../driver/driver-3-step-one-stops-a-group.md).

**The fix.** The step moves the files, and leaves the folder.

**The test.** `TestTheDocumentedRestoreLeavesTheStoreOnItsVolume` runs the page's commands on a link. Without the fix the volume keeps the old store.

**The cost.** The old files are copied to another disk, which needs room for them.

**Attack** (by reading). Nothing was found. A move that is cut off leaves files behind, and the step can be run again.
