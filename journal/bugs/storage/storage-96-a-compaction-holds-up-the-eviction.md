# storage-96: on a full disk, a compaction of Pebble can hold up the mirror's deletion

**Open.** It is a hang, and loses nothing. It has no expected failure.

**Who found it.** Repeated runs of the store's tests on starved cores.

**How it showed.** `TestAQuotaThatIsUsedUpCostsTheMirrorAndNotTheWrites/pebble` never came to its last write: once in a run of the whole package, and twice in some 500 runs by itself. b81417cd passed 526 such runs, which is too few to say that it lacks the bug. No code on this path has changed since.

**The cause.** By the stacks, a sweep's compaction waited for room while it wrote Pebble's manifest, and so held that lock. The reserve's share for an eviction was used up. The check that precedes the mirror's deletion waited for the same lock, in `liveLogs`, which calls Pebble's `Metrics`. Only that deletion would have made room.
The test's reserve has 64 KiB. It was not tried with the default of 128 MiB.

**The cure, which was not tried.** The check could read every log that the process has written, and ask Pebble which are live only when one fails.
