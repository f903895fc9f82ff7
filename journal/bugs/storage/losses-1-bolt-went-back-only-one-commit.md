# losses-1: on bolt, a damaged page of the batch before the last lost writes

**Who found it.** A tester of disks (`storage/12`).

**How it showed.** The first sector of that page was zeroed. The start salvaged the store, and three acknowledged keys were gone: that batch's, and two older ones on its page.

**The cause.** The last two commits share the page, and bbolt has meta pages for only those two. The older entries have no copy, and the last commit may have reused the page that they came from.

**The fix.** The file keeps the trees of three commits whole, and each commit records the root of the one before in the bucket's sequence. A start goes back two commits if it must, and the store writes both batches again.

| option | verdict |
|---|---|
| Mend the page from the copies | The older entries' bytes are destroyed too. |
| Keep a reader open, so that bbolt frees pages later | It deadlocks as soon as the file must be mapped again. But bbolt decides what to free as a write begins, so a reader that is open for only that moment does it. |
| Search the free pages for an old root | A user's value could look like one. |
| A new key for the old root | 0.1.0 refuses a key that it does not know. |

**The cost.** The file is larger by the pages of one commit. No sync is added. The first two batches after 0.1.0 has had the store are as exposed as before.

**The test.** `TestBoltGoesBackTwoCommitsToPutBackTheBatchBeforeTheLast`.
