# storage-1: an original that was left beneath a volume passed for the host's store

**How it showed.** Three hosts moved their stores to volumes with `cp -a`. Later the mount broke, and they rebooted in turn, each once status was healthy. The mount was mended, and all rebooted. A count of 150 read 50.

**The cause.** A copy and its original have one seat, one ticket and the `accepted` flag, and a move left no trace in the log. So the original passed for an honest reboot, and kept the accepted seat.
A sibling needs no copy: after an empty volume had been mounted over a store, refilled and accepted, the store beneath was accepted too.

**The fix** (`internal/raft/folder.go`, and `spec/seats/folder.go`). A boot now carries a hash of its folder's inode number and time of birth. Every record has a boot, so the log says which folder has the seat.
A store in another folder than its record's gets a `Rejoin` once the group can spare it. A store without a mark, whose record is later than its ticket and names another folder, is stale.
A stale store that finds a later accepted record of another folder loses its own acceptance, and gets no seat before it has seen that record. The limit on stores that are not accepted does the rest.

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
- A store that is copied when its `Rejoin` has reached another voter, but not itself, looks just like an original. So does one whose stray copy has had a `Rejoin`, if it reboots before it has seen that. Each is refilled, and must be accepted.
  If that strikes a majority, status names `group recover`, which loses nothing while every voter answers. A vouching still works too, but status cannot know that it would be true.

**What is left.** An original is not recognised, and is then an old disk as before, in these cases. The tests that are named here are expected to fail. Writes are lost only if most of a group's hosts go on to change disks at once.
- The copy was of the whole device, the system is not Linux, or two hashes collide (one move in 500,000; `TestAnOriginalIsNotAcceptedThoughItsCopyHasTheSameFolder`). No fix: the original is then, in every byte and name, what the copy would be after a restore, and that must heal by itself.
- No group could spare the host since the move, as in a group of one or two (`TestAnOriginalIsNotAcceptedThoughNoGroupCouldSpareItsCopy`), or the leader runs an older program.
  Only a `Rejoin` changes a record, and it takes the standing that such a group needs. Another kind of entry would need a new level. The original then counts only with every voter, or after a vouching, and its own `Rejoin` makes the copy stale.
  **An attempt was not kept.** The leader appended the `Rejoin` all the same, and went on counting that boot. The test passed. But one kill before the ticket was synced then stopped the group until a vouching, on sound disks (`TestAKillJustAfterAMoveDoesNotStopAGroupThatHasOneVoterDown`, which stays as a guard).
- The host runs with `TrustDisk`, so that the original says that it has its mark (`TestAnOriginalIsNotAcceptedThoughDisksAreTrusted`).
  **An attempt was not kept.** Each reply said in a spare flag that its host had no mark, and such a replica was judged to be left like an unproven one. The test passed. But one kill gave the original a mark, and it passed for the host's store again.
  And a copy that was made between a `Rejoin` and its ticket must inherit its record, or be refused as left. It was then proven, and outvoted a saved write that is safe without the rule.
- It is invited to a group that has no record of the copy, before another group has taken its acceptance. That seat is accepted until then. It stays so if the host restarts, or gets another `Rejoin`, before the group can spare it and keep an accepted majority.
  Otherwise the leader takes that seat's acceptance back (`hasLostAcceptance`). `TestAnOriginalIsNotAcceptedByAGroupThatItJoinsBeforeItKnows` fails without that. It costs one entry.
  Only the boot that was seated is judged so, since a disk that is restored from before its acceptance must keep its seat. The model has one group, and lets a leader take this step for any member (`revokes`).
  At first it was a new seat, and an attack found that that could stop a group, which is [core-20](../core/core-20-a-new-seat-for-a-live-voter.md). It lost no write, and did not loop when every store lost its acceptance at once (`TestStoresThatAllLoseTheirAcceptanceAtOnceCostAMinorityOfTheSeatsOnce`).
- A snapshot of an earlier build has only a third store's record in the place of the copy's.

**Snapshots** used to hide the copy's record, if a third store had had the seat since, or if they brought the original's own `Rejoin`. While a host's record is not accepted, the list of seats now keeps its last accepted one behind it.
`TestAnOriginalIsNotAcceptedAfterASnapshotHasOnlyAThirdStore` and `TestAnOriginalIsNotAcceptedThoughASnapshotBringsItsRejoin` found the original accepted without that. The model refutes `SNAPSHOT_HAS_ONE_RECORD`, and the simulator checks both records in every snapshot.
It costs one more record in such a snapshot. An earlier build reads the first record of each host and carries the other along, even once it is out of date. At worst a store then needs `host accept` again, or that build refuses a `Recover` for which it counts the former store.

If every original returns at once, nothing on those disks can tell.

**Attack.** Someone else found four flaws, each with a test in `internal/raft/folder_test.go` that failed.
- Stores that were copied with their `Rejoin` in their logs, and no ticket yet, were all stale, so two blackouts and a move ended the group. An original loses its acceptance before it syncs such a record,
  so a store that starts with one and is still accepted now takes it as its proof, and stays unproven (`TestStoresThatAreCopiedBetweenTheirRejoinsAndTheirTicketsAreNotLeft`).
- An honest store lost its acceptance when a replica that was made afresh went through the records of an earlier disk. One without a ticket now judges only once it has caught up (`TestAnOldRecordOnTheWayDoesNotTakeAStoresAcceptance`).
- A third store hid the copy's record even while that was in the log. The last accepted record now counts (`TestAnOriginalIsNotAcceptedAfterAThirdStoreHasHadItsSeat`).
- Two hosts had the new program, and the third, of ea7e7c7, was stopped. It handed its groups over, the new leaders recorded the folders at once, and it went before it had acknowledged that: in one run of ten on real processes, seven groups waited for a vouching.
  A move is no longer recorded on the strength of a voter that is draining (`TestAMoveIsNotRecordedWhileTheGroupDependsOnAHostThatIsAboutToStop`). One that is killed within that round trip still has this effect, until it returns.

On real processes, 244 rounds of restarts, moves and single and double blackouts, with programs of ea7e7c7 mixed in or on overlayfs, needed no operator and lost nothing.
The model has the first three, and `mutants/` two more bugs. `TestStatusAsksForNoVouchingForAnOriginalBeneathItsVolume` now tests `Member.Left`.

A third reader found that the first of those four mends never ran outside the tests of `internal/raft`. A shard learnt whether its store is accepted in its first round, after it had started the replicas, so none inherited a record.
It now knows from the start (`TestAStoreThatIsCopiedBetweenARejoinAndItsTicketKeepsItsSeat`, in which the store lost its seat and its acceptance). 18,000 fresh seeds passed; in the last 12,000, a record was inherited 71 times.

Seed 81016811 found one more flaw. A store that inherits its record shows as stale until its first write, so a state machine's files that were ahead of its log were set aside, and refilled for nothing.
They are now kept (`TestAStoreThatIsCopiedBetweenARejoinAndItsTicketKeepsItsMachinesFiles`, which fails without that).
Someone else attacked this mend, and it held. `Inherits` is true only between such a start and its first sync, after which the replica is unproven and would open the same files.
Files that end in another term, or beyond what the group has committed, are still set aside before a read is answered (`TestAStoreThatInheritsItsRecordDoesNotServeFromAbandonedFiles`). Real processes were not tried.

The second record in a snapshot was tried on the engine of ea7e7c7, in a script. It decoded it, restarted on it, led, accepted the store, and refilled that host from it, always by the first record.
