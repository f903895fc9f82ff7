# losses-6: the archiver built on an object that had changed

**Who found it.** It was what [fleet-archive-15](fleet-archive-15-a-lost-object.md) had left.

**How it showed.** One object of the snapshots was overwritten. The archiver went on announcing cuts, none of which could be restored. And `archive check` passed after the newest cuts were deleted.

**The cause.** The audit only listed names, and the check began at the last cut that it found.

**The fix.** Each audit also reads a share of the needed cuts and objects against their hashes, in a random order, so that a pass takes at most a day. Reading each object back once was rejected, since it can rot later. The check fails if an object's name shows that it was begun after a cut which is gone.

**What is left.** If the newest cuts go together with their objects, the archive is byte for byte one whose archiver has stopped. A running archiver notices, since its last cut is gone.

**The cost.** Reads of up to 1 MiB in 16 requests every 30 s, or of all that the newest cut needs once a day if that is more.

**The tests.** `TestAnArchiverThatFindsAChangedObjectBeginsAgainFromSnapshots` and `TestACheckNoticesThatTheNewestCutsWereDeleted`.
