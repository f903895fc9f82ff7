# core-61: each dissolved group leaves about a kilobyte in memory (open)

**How it shows.** One host that founds and dissolves groups grows by about 1.2 KB for each, and [one of three](../../testing/hunt-in-the-engine.md#churn) by 1.6 KiB. A million groups would take over a gigabyte.

**The cause,** by reading. The group's tombstone stays for good, so that a replica which was away cannot bring it back, and the store and its backend keep their records of it in memory. Its handle stays too, since `Host.Group` always returns the same one.

**The test.** `TestDissolvedGroupsLeaveNothingInMemory` is expected to fail.

**No fix was tried.** Tombstones would have to be looked up on the disk, in all three backends. To drop the handles alone would save a small part.
