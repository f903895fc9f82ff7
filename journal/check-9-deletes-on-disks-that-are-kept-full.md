# check-9: deletes hung while another program kept a quorum's disks full

**How it showed.** In the rig's stage `full-disk`, with three of five disks kept full, `DEL` got no reply in 4 s, in every group, while `GET` worked. It happens at ea7e7c7 too, and more often on busy cores.
Nothing is lost, and all resumes once there is room. It breaks promise 41.

**Cause.** Traced with a log of each host's verdict on its space. A write that finds no room gives up a piece of the reserve, 2 MiB, and the other program takes what is left of that piece at once.
So a few small writes use up the entries' share: a store of 24 MB had lost 54 MB of its reserve. The follower is then `Exhausted`, and drops appends.
Its leader sees only that it is full, so it admits the delete, which waits for its timeout.

**Fix** (`internal/store/reserve.go`). A running store gives up what the write needs, and at least a 2,048th of the reserve: 64 KiB, which is also the step by which flat grows its log.

**Test.** `TestDeletesGoOnWhileAnotherProgramKeepsTheFollowersDisksFull` timed out at delete 293 of 1,000 without the fix.

**Cost.** On a full disk the reserve is shortened and synced up to 32 times as often. Not measured.

**What is left.** A delete needs room for its entry, and the entries' share is a fifth of the reserve. Once that has really been written, and the other program has taken all that compaction freed, a delete waits for its timeout, since a leader does not hear that a follower is exhausted
(`TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves`, expected to fail). To tell it would take a new word on the wire, which was not tried.

**Attack.** Someone else found that a start, and a large write that loses its room again and again, still gave too much away. That is [check-10](check-10-a-start-uses-up-the-reserve.md).

Seed 90042797 at 63c5066a then found a host that did not start. The simulator scales a reserve down to as little as 2 KiB, so to give up a whole page took all of it. A start did so and was killed, and another program took the room.
Only a reserve whose pieces are a page or more is now given up in pages (`TestAReserveOfLessThanAPageIsNotGivenUpAllAtOnce`, which failed with the seed's words). A real one has 4 MiB at the least, and is unchanged.
