# check-9: deletes hung while another program kept a quorum's disks full

**How it showed.** In the rig's stage `full-disk`, with three of five disks kept full, `DEL` got no reply in 4 s, in every group, while `GET` worked. It happens at ea7e7c7 too, and more often on busy cores.
Nothing is lost, and all resumes once there is room. It breaks promise 41.

**Cause.** Traced with a log of each host's verdict on its space. A write that finds no room gives up a piece of the reserve, 2 MiB, and the other program takes what is left of that piece at once.
So a few small writes use up the entries' share: a store of 24 MB had lost 54 MB of its reserve. The follower is then `Exhausted`, and drops appends.
Its leader sees only that it is full, so it admits the delete, which waits for its timeout.

**Fix** (`internal/store/reserve.go`). A running store gives up what the write needs, and at least a 2,048th of the reserve: 64 KiB, which is also the step by which flat grows its log.

**Test.** `TestDeletesGoOnWhileAnotherProgramKeepsTheFollowersDisksFull` timed out at delete 293 of 1,000 without the fix.

**Cost.** On a full disk the reserve is shortened and synced up to 32 times as often. Not measured.

**Once the reserve is used up.** A delete needs room for its entry, and the entries' share is a fifth of the reserve. Once that had really been written, a delete still waited for its timeout, since a leader did not hear that a follower was exhausted
(`TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves`). Such a follower now gives a credit of 1, which with the fitness `Full` says so, and which earlier builds take for a slow disk. It still takes 64 KiB, which was admitted before its leaders could know.
A leader that so lacks a quorum holds deletes for up to five election timeouts, in case a compaction makes room, and then refuses them. A first version failed 3 runs of 12: it counted on a full follower that was far behind, and whose catching up used up its room.

**What is left.** What is on its way beyond those 64 KiB is dropped, and times out (`TestALargeDeleteIsDoneOrRefusedThoughItUsesUpTheFollowersReserves`, expected to fail). To take it would use the room that is kept for votes and compaction.

**Attack.** Someone else found that a start, and a large write that loses its room again and again, still gave too much away. That is [check-10](check-10-a-start-uses-up-the-reserve.md).

Seed 90042797 at 63c5066a then found a host that did not start. The simulator scales a reserve down to as little as 2 KiB, so to give up a whole page took all of it. A start did so and was killed, and another program took the room.
Only a reserve whose pieces are a page or more is now given up in pages (`TestAReserveOfLessThanAPageIsNotGivenUpAllAtOnce`, which failed with the seed's words). A real one has 4 MiB at the least, and is unchanged.
A later reader tried `OutOfReserve` and `withholds` on paper, with five voters and with earlier builds. No two voters can be withheld on each other's account, and each heartbeat renews the credit. A full host of an earlier build whose disk is far behind also gives a credit of 1, so a delete may be refused where it would have waited.
