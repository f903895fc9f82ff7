# pauses-2, check-4: a leader that could not receive large packets stayed, if one host wrote

**How it showed.** The only writer was at a follower, and packets of over 1,000 bytes to the leader were lost. No write was ever done.

**Cause.** The transport judges a path by what is sent on it. Only the writer's path carried a large packet, so only the writer distrusted the leader, and the others defended it.

**Fix.** A leader whose path to a peer fails, while that peer still answers, sends its other voters 16 KiB of padding, which they return (`raft/path.go`). If the fault is the leader's, their paths fail too, and they elect another.
Padding is sent for a shard, not for each group. After a loss the next waits 5, 10 and then 20 timeouts. With 2, 4, 8 and 16, `TestElectionsBackOffWhenNoLeaderCanDoBetter` had 17 elections, where 15 are allowed.

A follower also distrusts a leader that keeps asking for an acknowledgement which it has been given, and commits nothing for a timeout. No network is known to lose only those, but the test has that case.

**Test.** `TestALeaderThatLosesOneKindOfMessageIsReplacedThoughOnlyOneFollowerWrites`, `TestNoImpairmentOfAnotherReplicaPausesALoneWriterForTwoElectionTimeouts` and the rig's stage `large-packets` failed without the fix, and pass unchanged.
Large packets that are lost between the leader and one follower alone are [pauses-3](pauses-3-a-stranded-host.md).

**Cost.** While a path fails, each shard exchanges 16 KiB with the other voters about once a timeout. Padding is a `Forward` with token 0, which earlier builds ignore, so the fix needs the leader and a follower that does not write.
If padding to a host was lost in the last 20 timeouts, a new fault of this kind can take that long to be found.

**Attack.** Real hosts of ea7e7c7, of both releases, ignored padding and went on serving. Slow disks on one to four of a group's voters caused no election that there had not been before.
Padding is returned in full for a request of any size, but only on a connection that the transport has admitted, and within that peer's own bounded queue.
