# core-61: each dissolved group left about a kilobyte in memory

**How it shows.** One host that founds and dissolves groups grows by about 1.2 KB for each, and [one of three](../../testing/hunt-in-the-engine.md#churn) by 1.6 KiB. A million groups would take over a gigabyte.

**The cause,** by reading. The group's tombstone stays for good, so that a replica which was away cannot bring it back, and the store and its backend keep their records of it in memory. Its handle stays too, since `Host.Group` always returns the same one.

**The first fix.** A handle now lasts only while the host has the replica or the application keeps it, and the shard forgets the group's boots. A heap profile of 5,000 dissolved groups
showed where each one's 1,100 bytes were:

| what | bytes | now |
|---|---|---|
| the tombstone as a whole `backend.State`, once in the store's ledger and once in the backend | 640 | packed |
| their map entries, the ledger's account and flat's group | 220 | packed |
| the shard's own tombstone | 33 | packed |
| the handle, its level and its place in a `sync.Map` | 170 | gone |
| the shard's counts of boots | 44 | gone |

**The second fix.** A tombstone cannot expire, since an old disk may bring a replica back at any time, and it cannot move to a file of its own while release v1 must open the store.
So the shard, the ledger and all three backends keep theirs in a sorted array of ids and incarnations (`internal/tombstones`), and make a whole record only for whoever asks. That is 17 bytes, three times. No format changes.
Flat has two such sets, so that a checkpoint knows which tombstones are new without a third word for each. The store's copy of what it was opened with is packed too.
The shard's list of jobs also kept removed replicas alive beyond its length, at 7 KB each.

**Left.** While a mirror is kept, the ledger and the mirror have whole records, since the mirror tells records apart by their addresses. The ledger packs them again when the mirror goes.
A tombstone stays whole for the minute in which it names a kind whose files are being deleted. An insertion in the middle of the array moves the rest, 16 MB at a million tombstones; that was not timed.

**The tests.** `TestDissolvedGroupsLeaveNothingInMemory` measured 986 bytes, and then 2 to 292 in eight runs before the list of jobs was cleared. Heap profiles show 43 bytes of tombstones in each.
The rest is a fixed amount, divided by only 500: replicas that wait for their last tick, and spare goroutines and waiters of the Go runtime. [A second reader](../../testing/second-reading-of-operations.md) has since removed that test.
`TestADissolvedGroupKeepsOnlyAPackedTombstoneInMemory` has the same groups and the same limit, on one processor, and waits for the tick.
