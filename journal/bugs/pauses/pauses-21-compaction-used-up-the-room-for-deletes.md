# pauses-21: on a disk that was kept full, a compaction used up the room for deletes

**Found by** the rig's stage `full-disk`, in which a few `DEL`s twice got `DISKFULL`. That breaks promise 41.

**Cause.** Traced with a log of each host's reserve. A full disk starts compactions, which draw on the reserve, and the other program takes much of what they are given.
Every allowance was counted from the reserve's full size, so the first fifth that a compaction lost was the entries' whole share. In each of two runs one host of three was thus `Exhausted`, with under 1 MB logged, and 36 or 44 MB gone.
Neither run refused a delete. That takes every full host, or the leader.

**Fix.** The reserve counts what the log has drawn, and only that comes out of the entries' share. This replaces an estimate of what snapshots would give back.
Entries still stop short of the room for votes, so after the worst compaction they have a 32nd of the reserve.

**Test.** `TestRoomThatASnapshotLosesToAnotherProgramDoesNotComeOutOfTheEntriesShare`.

**Cost.** Entries that come after a compaction has lost room can leave less for the next compaction.

**Left.** After a restart, all that the reserve lacks counts as the log's.
