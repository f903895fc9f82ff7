# storage-1: an original that was left beneath a volume passed for the host's store

**How it showed.** Three hosts moved their stores to volumes with `cp -a`. Later the mount broke, and they rebooted in turn, each once status was healthy. The mount was mended, and all rebooted. A count of 150 read 50.

**The cause.** A copy and its original have one seat, one ticket and the `accepted` flag, and a move left no trace in the log. So the original passed for an honest reboot, and kept the accepted seat.
A sibling needs no copy: after an empty volume had been mounted over a store, refilled and accepted, the store beneath was accepted too.

**The fix** (`internal/raft/folder.go`, and `spec/seats/folder.go`). A boot now carries a hash of its folder's inode number and time of birth. Every record has a boot, so the log says which folder has the seat.
A store in another folder than its record's gets a `Rejoin` once the group can spare it. A store without a mark, whose record is later than its ticket and names another folder, is stale.
A stale store that finds an accepted record of another folder loses its own acceptance, and gets no seat before it has seen that record. The limit on stores that are not accepted does the rest.

| what else was weighed | why not |
|---|---|
| The copy starts unproven. | A store that is moved as status advises, in a group that cannot spare it, would wait for a vouching. The copy has reached the mark, so it lacks nothing. |
| A file beside the mark names the folder. | A reboot loses it. The log's record needs no file, and covers a store that was moved before this change. |
| The store remembers its boots, and is old if a record names another. | It counts until it has seen that record. And any bounded memory overflows in a crash loop, which would make honest stores stale. |
| The device's number is part of the hash. | It may change at a reboot. |
| An original that has kept its mark is stale too. | A drill on copies of most stores would end the group (`TestCopiesThatOnlyShakeHandsDoNotEndTheGroup`). An original beneath a volume never has its mark. |

**The test.** `TestOriginalsBeneathTheirVolumesDoNotTakeTheGroupBack` and `scripts/storage/original-beneath-the-volume.sh` fail without the fix: the second original is refilled, and the count goes back. With it the second waits, the third stops the group, and nothing is lost.
`internal/raft/folder_test.go` has each clause. The simulator gives half of its restores and byte copies a new folder, and has the whole story as a script. The model refutes four weaker rules, and `mutants/` has four.
`TestMountingTheVolumeThatStatusAsksForStopsNoGroup` passes unchanged.

**The cost.** No format changes; an older program takes a boot for a random number. 43 bits of a boot are random, and were 63. Speed was not measured.
- Each replica gets one `Rejoin` after a move, and after its first start under this rule. It is unproven for that round trip.
- A store that returns after another of its host was accepted needs `host accept` again. So does a new disk that is accepted, and restarts before its groups have seated it.
- A store that is copied between a `Rejoin` and its ticket is stale in the new folder. So is an original that reboots after a stray copy has had a `Rejoin`. Each is refilled, and must be accepted. If that strikes a majority, the group needs `group recover`, where a vouching used to do.

**What is left.** An original is not recognised, and is then an old disk as before, in these cases. Writes are lost only if most of a group's hosts go on to change disks at once.
- The copy was of the whole device, the system is not Linux, or two hashes collide (one move in 500,000).
- No group could spare the host since the move, as in a group of one or two, or the leader runs an older program.
- A third store, which is not accepted, has had the seat in between (`TestAnOriginalIsNotAcceptedAfterAThirdStoreHasHadItsSeat`, expected to fail). A record has no room for the last accepted folder, and without that the original looks just like a volume that returns.

If every original returns at once, nothing on those disks can tell.
