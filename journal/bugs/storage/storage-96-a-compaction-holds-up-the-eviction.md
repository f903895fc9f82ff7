# storage-96: on a full disk, a compaction of Pebble could hold up the mirror's deletion

**Who found it.** Repeated runs of the store's tests on starved cores.

**How it showed.** `TestAQuotaThatIsUsedUpCostsTheMirrorAndNotTheWrites/pebble` never came to its last write: once in a run of the whole package, and twice in some 500 runs by itself. b81417cd passed 526 such runs, which is too few to say that it lacks the bug. No code on this path has changed since.

**The cause.** By the stacks, a sweep's compaction waited for room while it wrote Pebble's manifest, and so held that lock. The reserve's share for an eviction was used up. The check that precedes the mirror's deletion waited for the same lock, in `liveLogs`, which calls Pebble's `Metrics`. Only that deletion would have made room.
The test's reserve has 64 KiB. It was not tried with the default of 128 MiB.

**The fix.** The check reads every log that the process has written and Pebble still has. It asks Pebble which are live only when one of them fails, and then passes over one that is not.
A damaged log on a full disk can therefore still meet this wait.

**The cost.** A check also reads the few logs that Pebble keeps for reuse.

**The tests.** `TestRereadDoesNotWaitForAWriteToTheManifest` reads while such a write is held, and fails without the fix. `TestRereadPassesDamageInALogThatIsKeptOnlyForReuse` guards against a false alarm.
The hang was seen only in one process, and so was the fix.
