# Keeping Pebble's failures inside the backend

The fuse stands. [pebble-keys.md](pebble-keys.md) says which of the other answers have changed since.

**Problem.** A mirror that is full or failing must only return errors. Pebble v2.1.7, by its source, panics with locks held when its
log cannot be rotated, calls `Fatalf` from a background goroutine when its manifest cannot be written, and retries a failed flush for
ever while writers wait. Earlier experiments had shown that with a `Fatalf` that returns, a failed sync is reported as a success, and
that one changed byte in the log lets it open with 4 of 1,000 synced keys.

**Options.** Only the last was built.

- Recover panics and park goroutines in `Fatalf`. Locks stay held, so `Close` hangs, and background panics cannot be recovered.
- After a failure, carry on in a file system in memory. A compaction in flight makes that unbounded.
- Never tell Pebble. The first failed write blows a fuse, later writes succeed without happening, and each call checks the fuse after
  Pebble returns. The disk is left as after a kill. `Close` blows the fuse too, so there is one way to stop and one way to start.

For silent loss, raising the format and reopening once still misses damage in the log's last block, and does nothing for the manifest.
Counting commits covers both (docs/formats/pebble.md), so the reopening is not needed and not done.

**What the tests then found.** I had expected trouble only from writes.

| found by | fault | answer |
|---|---|---|
| taking each file away | Pebble panics while reporting a missing value file. The source shows the same for a bad footer. | both are checked before Pebble looks |
| the suite under `-race` | Its job that rewrites value files panics in the background after a failed read. I had just written a checker for every block, to keep that job; it could not help. | the job is off, and sweeps copy values |
| failed reads, repeated | A `List` that fails late in `Open` frees a cache that a goroutine is using. One earlier panic, "evicting in-use file", was probably this: I never reproduced it by itself, and it has not come back. | `List` blows the fuse |
| a crash at every step | A power loss can keep a manifest's marker and lose the manifest. The default sample of steps missed it. | the folder is synced around markers, with a test of its own |
| the check for leaked goroutines | Starting a manual compaction that was just called off panics. | the scheduler stops first |
| concurrent reads, repeated | **Mine, and it lost data.** `Reclaim` deleted up to the key (first, count) of the run to keep. A cut meanwhile wrote a shorter run at the same first, which sorts lower. | it deletes up to (first, 0), with a test of its own |

I took out thirteen defences one at a time, to see a test fail. Four went unnoticed. Three now have tests; the fourth, syncing the log
and manifest before opening, was not needed and is gone.

**A second search** read the panics on Pebble's paths for errors, and ran 3,000 seeds of one harm each: a failed operation, or a file removed, cut,
zeroed or flipped, while running or before opening. It reached no panic. But Pebble's `Close` panics if any of those paths has forgotten an iterator, and it
ran on a goroutine of ours with no recovery. It now has one, tested by forgetting an iterator on purpose.

**Doubt that remains.** This holds for the paths of v2.1.7 that these tests reach. Any other panic on one of Pebble's goroutines still
ends the process. Run the tests with `AFLOAT_LONG=1` before changing Pebble's version.
