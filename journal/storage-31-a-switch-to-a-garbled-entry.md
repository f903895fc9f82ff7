# storage-31: one failed read let a host switch to an entry that its mirror had garbled

**How it showed.** The simulator's seed 121123071 at 4d969217: "two different logs". A host had switched there and back, so the new backend was its way back. That stored an entry wrongly, under a good checksum,
and read it back from its memory as it was given. In the next switch the authority's read of that entry got one `EIO`, and the host switched to the wrong entry.

**The cause.** [storage-7](storage-7-the-way-back-past-damage.md) let any way back stand in for what the authority could not read, at the first failure, and took a read-back for as good as a pass.

**The fix** (`store/sound_mirror.go`). A way back stands in at once only for entries that a pass has compared from the device. For those that were only read back, some damage in an entry must have been confirmed by a second read,
and the mirror must be on the release's first backend. Otherwise the pass waits for the repair, as any other migration does.

**A sibling.** An offline rollback from the first backend to a newer one took a complete mirror up without reading the authority at all. It now compares what no pass has, wherever the authority can be read.

**The tests.** The last four of `way_back_after_damage_test.go`. Three switched to the wrong entry without the fix; the other shows that a newer backend still stands in for what a pass has compared. The seed passes.

**The cost.** After an `EIO`, a switch back may wait a second. A way back on a newer backend needs a peer's repair to get past damage in entries that no pass has compared, which are mostly those of the last few seconds. Without one it is detached after a minute. No format.

**What is left.** Where the authority is not read, as by the old program or past lasting damage, the first backend is believed on its read-back and its own checksums.

**Attack.** Someone else failed each read of the authority in turn, once, during the offline switch. One `EIO` at its opening, or at the entry, still skipped the comparison, and the tool switched to the wrong entry.
Both are now tried again (`TestOneFailedReadOfTheAuthorityDoesNotSpareAnOfflineSwitchItsComparison`, which failed before). If the authority fails twice, a complete mirror on a newer backend is still taken up offline on its read-back. That has an expected failure.
Past lasting damage the first backend also stands in for the readable entries of the same range. That was left, since flat keeps no entries in its own memory, so its read-back has come from its files.
And the second's wait came once for each group, one after another, if the disk answered no read (`TestAWayBackWaitsOnlyOnceForAFailingDiskHoweverManyGroupsItHas`, which failed before). Lasting damage in any group's entries now does for all.
