# storage-40: a host switched to a mirror that lacked a file

**Who found it.** An independent test of storage, on real processes.

**How it showed.** One file of the mirror is deleted: flat's log, a value file or the manifest's marker of Pebble, or a snapshot's link. `storage migrate` succeeded and printed a checksum that both backends had.
After `storage drop` and a restart, a sole copy had lost acknowledged writes.

**The cause.** The mirror was read again through descriptors that were open, which need no name. Pebble took any missing value file for one that had been renumbered, and never looked at its markers.
A snapshot that had once been linked was not looked for again.

**The fix.** There is one definition of a complete copy (`internal/store/complete.go`). Each instance reaches the disk through a view that knows its names (`names.go`), and a switch looks for all of them, the open ones under the hold.
That view lies below the backend, so it also covers a backend that a user has written, with no new method. Pebble excuses only the value files that were renumbered when it opened. Each link is checked again when a switch is asked for.

**What was not chosen.** To reopen the mirror before each switch is simpler, but detaches the way back meanwhile, and cannot be done to an authority (storage-41).
A second, read-only opening of a live backend races with its compactions, and Pebble and bolt lock it out.

**The test.** `TestNoSwitchIsMadeToAMirrorThatAStartCouldNotOpen`. `TestNoCompactionPassesForALossOrForDamage` guards against false alarms.

**The cost.** One `stat` for each file before a switch, and two for each open file under the hold.
