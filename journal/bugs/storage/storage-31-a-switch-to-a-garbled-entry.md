# storage-31: one failed read let a host switch to an entry that its mirror had garbled

The rules on older and newer backends below were replaced by [sums of what the mirror was given](../../design/sums-of-what-the-mirror-was-given.md).

**How it showed.** The simulator's seed 121123071 at 4d969217: "two different logs". A host had switched there and back, so the new backend was its way back. That stored an entry wrongly, under a good checksum,
and read it back from its memory as it was given. In the next switch the authority's read of that entry got one `EIO`, and the host switched to the wrong entry.

**The cause.** [storage-7](storage-7-the-way-back-past-damage.md) let any way back stand in for what the authority could not read, at the first failure, and took a read-back for as good as a pass.

**The fix** (`store/sound_mirror.go`). A way back stands in at once only for entries that a pass has compared from the device. For those that were only read back, some damage in an entry must have been confirmed by a second read,
and the mirror must be on the release's first backend. Otherwise the pass waits for the repair, as any other migration does.

**Offline** (`store/rollback.go`). A rollback to a newer backend took a complete mirror up without reading the authority at all. A first mend compared entries wherever the authority could be read, and so believed the rest.
That comparison is gone. A mirror whose backend the release lists after the authority's is taken up alone only if `VERIFIED` covers all of its records and entries. Otherwise it goes the way of an incomplete one:
it is verified against the authority, and if that cannot be read the command refuses. `--allow-stale` then sets the unverified entries aside, and keeps the authority.

**The tests.** Those of `way_back_after_damage_test.go` from `withGarbledWayBack` on. Without the fixes they switched to the wrong entry, term or vote, but for those which show what stays open: a newer backend stands in for what a pass has compared, and an older one needs no authority. The seed passes.

**The cost.** After an `EIO`, a switch back may wait a second. A way back on a newer backend needs a peer's repair to get past damage in entries that no pass has compared, which are mostly those of the last few seconds. Without one it is detached after a minute.
An offline switch to it mostly needs an authority that can be opened for writing, also after a clean stop, so a full disk can refuse it. No format.

**What is left.** Where the authority is not read, as by the old program or past lasting damage, the first backend is believed on its read-back and its own checksums. So, offline, is any that is older than the authority's, such as Pebble under bolt.
`TestAnOlderBackendIsNotTakenUpWithAnEntryThatItHasStoredWrongly` shows that. *Tried:* to refuse an older backend too. That test then passed, and `TestAHostLeavesAnAuthorityThatIsGone…` failed: a lost new backend closed the way back to a sound old one.
The two cases look the same without a sum of each write that is kept apart from both backends, and that would be a new file on the path of every write.
It was believed with no comparison at all while it was the authority, and to doubt it would close the way back from a backend that has failed.

**Attack.** Someone else failed each read of the authority in turn, once, during the offline switch. One `EIO` at its opening, or at the entry, still skipped the comparison, and the tool switched to the wrong entry.
That was the first mend (`TestOneFailedReadOfTheAuthorityDoesNotSpareAnOfflineSwitchItsComparison`, which failed before), and two failures still got past it (`TestAnOfflineSwitchToANewBackendTakesUpNoGarbledEntryThoughTheAuthorityCannotBeRead`).
Past lasting damage the first backend also stands in for the readable entries of the same range. That was left, since flat keeps no entries in its own memory, so its read-back has come from its files.
And the second's wait came once for each group, one after another, if the disk answered no read (`TestAWayBackWaitsOnlyOnceForAFailingDiskHoweverManyGroupsItHas`, which failed before). Lasting damage in any group's entries now does for all.

**A second attack** found that the first offline mend took up a wrong vote, an entry with a wrong term, and anything at all if the authority was not on the first backend, though it could be read
(`TestAnOfflineSwitchToANewBackendTakesUpNothingThatItHasStoredWrongly`, which failed in five cases of six). The present rule mends those too.
And since any group's damage did for all, one `EIO` in another group let the first backend stand in for an entry that the authority could read (`TestAnotherGroupsDamageDoesNotLetOneFailedReadSpareTheWayBackItsComparison`, which failed before).
That read is now made a second time, at once. So a disk that answers nothing is asked twice for each range.

**A third attack** went back offline between flat files, Pebble and bolt, after a kill, a clean stop and a power loss, with an authority that was sound, gone, old or unreadable (bolt only with the first two of each). No write was lost by a replica that counted.
But an application that lists Pebble first, to have new stores made on it, got the rule backwards: its way back to flat files was refused or stale, and a garbled entry of Pebble was taken up.
Flat files now count as the oldest wherever they are listed (`TestFlatFilesAreTheOldestBackendWhereverAReleaseListsThem`, both of whose cases failed before). A running host still goes by its first backend.
One cost stays. The tool does not know what a fleet has committed, so a rollout from Pebble to flat files, or from bolt to either, has a newer backend as its way back. Offline that needs an authority that can be read, or `--allow-stale`, though the host has kept a witness.
If the authority fails with another error than damage or a full disk, such as `EACCES`, the flag does not help either until that is put right, or its folder is moved away. `TestAHostGoesBackOfflineToANewerBackendThoughItsAuthorityCannotBeRead` shows both, and is expected to fail.

**A fourth attack** found nothing in that offline rule. But a running host that lists the newer backend first let that stand in past lasting damage in flat files, and switched to a garbled entry
(`TestANewBackendThatIsListedFirstDoesNotStandInForADamagedEntryThatNoPassHasCompared`). It passes now that `standsInUpTo` too takes flat files for the oldest.

**A fifth attack,** by reading alone, found no way to a wrong entry through that change. The witness (`mayHaveWitness`) and the attaching at a start (`resume`) still go by the first backend, as docs/storage.md says, so flat files that are listed later get neither. And a release that lists Pebble first and also links flat files no longer lets Pebble stand in, past damage in bolt, for entries that no pass has compared.
