# check-9: deletes hang while another program keeps a quorum's disks full (open)

**How it showed.** In the rig's stage `full-disk`, with three of five disks kept full, `DEL` got no reply in 4 s, in every group, while `GET` worked. It happens at ea7e7c7 too, and more often on busy cores.
Nothing is lost, and all resumes once there is room. It breaks promise 41.

**Cause.** Traced with a log of each host's verdict on its space. A write that finds no room gives up a piece of the reserve, 2 MiB, and the other program takes what is left of that piece at once.
So a few small writes use up the entries' share: a store of 24 MB had lost 54 MB of its reserve. The follower is then `Exhausted`, and drops appends.
Its leader sees only that it is full, so it admits the delete, which waits for its timeout.

**Fix.** None has been tried. Two parts seem to be needed: give up only what a write needs, and tell the leader when a follower takes nothing at all, so that it refuses at once.

**Test.** `TestDeletesGoOnWhileAnotherProgramKeepsTheFollowersDisksFull`, which is expected to fail.
