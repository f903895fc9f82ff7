# storage-5: a start that Pebble's backend refused had destroyed the log

**How it showed.** One bit of the log reads wrongly, and the start is refused with "keep the files". Pebble had already replaced its manifest, and later starts deleted the log with its 97 sound commits.

**The cause.** The commits were counted only after Pebble had opened for writing.

**The fix.** An instance is first opened for reading, under its locks, and counted (`backend/pebble/trial.go`). That alone would leave a read that goes wrong only the second time.
So the second opening is held to the checksums of what the first read from the logs and the manifest, and a difference blows the fuse before Pebble can act on it. Flat and bolt change nothing before they refuse.

**The test.** `backend/pebble/refused_start_test.go`. Without the fix, one refused start makes the loss final, and after ten the log is gone. With it all 100 commits are read once the bit reads well, whichever read was wrong.

**The cost.** A start replays Pebble's log twice, which is at most the 64 MiB of its memtables. Not measured.

**Attack.** Both tests fail without the fix. Some hundreds of disks that a failed call, a kill or a power loss had left all passed the trial and opened whole. Nothing was found.
