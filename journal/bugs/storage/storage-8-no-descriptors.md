# storage-8: a second without file descriptors stopped a host, and deleted the way back

**How it showed.** With every open refused for one second, a host on Pebble stopped, and a flat mirror was deleted and copied afresh.

**The cause.** A refused open counted as a failed write. It blew Pebble's fuse, and it spoiled the mirror.

**The fix.** Every call of the store and its backends that takes a path waits on `EMFILE` and `ENFILE`, as a write does on `ENOSPC` (`patientFS`). That includes renaming and removing, which open the folders on the way.
It is the open that has failed, so no sync is repeated. A store that is starting or closing cannot wait; its mirror is then closed and opened again later, and not replaced.

**The test.** `no_descriptors_test.go`. Without the fix the store stops with "too many open files", and the mirror is another instance. With it the writes wait, and the mirror stays. A real host under load, whose limit was set to 1 for four seconds, stopped before the fix, and now serves on with the same mirror.

**The cost.** Writes that need a new file stall while the shortage lasts. If the limit is too low for the store's own files, the host now hangs where it used to stop, and logs why once a minute.

**Attack.** Real hosts on each backend, under load and with a limit of 1, stopped within 2 s of a signal, started again, and had lost none of 19,131 writes. A start does not wait. The scrub called `STORE` damaged when a stop ended its wait, which is mended (`TestTheScrubDoesNotTakeALackOfDescriptorsForDamage`).
