# losses-6: the archiver built on an object that had changed

**Who found it.** It was what [fleet-archive-15](fleet-archive-15-a-lost-object.md) had left.

**How it showed.** One object of the snapshots was overwritten. The archiver went on announcing cuts, none of which could be restored.

**The cause.** The audit only listed names.

**The fix.** Each audit also reads a share of the needed cuts and objects against their hashes, in a random order, so that a pass takes at most a day. Reading each object back once was rejected, since it can rot later.

**What is left.** `archive check` passes if the newest cuts were deleted. If their objects went too, the archive is byte for byte one whose archiver has stopped. To fail for an object that was begun after a missing cut was built, and removed: an archiver whose volume is mounted late leaves just such objects in a sound archive. A running archiver notices the deletion, since its last cut is gone.

**The cost.** Reads of up to 1 MiB in 16 requests every 30 s, or of all that the newest cut needs once a day if that is more.

**The test.** `TestAnArchiverThatFindsAChangedObjectBeginsAgainFromSnapshots`.
