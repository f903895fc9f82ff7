# check-6: a leader on a slow link set its group's pace

**How it showed.** With 4 Mbit/s at the leader, a tenth of the writes were done, and the rest refused. The other hosts could have done all.

**Cause.** To the leader that is overload: bytes arrive, and nobody is ahead of it. Only a measurement of the followers' paths tells the two apart.

**Fix** (`raft/speed.go`). While writes are refused or given up, at the leader or at a follower, the leader times its paths with 64 KiB of padding. If one is slow twice, three timeouts apart, it begins a handover in which the successor times its own.
Those must carry eight times what the leader's host does, and 256 KiB at the least, which is more than the usual burst of a limit of rate. The leader hands over only if the successor has more quick paths than it has, and a majority.
Under overload of equal links no path is that quick, and if disks or state machines are the limit the leader's are not slow. The host is then "stalled" until its slow paths prove quick, which it tries every 30 timeouts, or for 600.

**Test.** `TestALeaderWithASlowLinkOrProcessorDoesNotSetItsGroupsPace` had 478 and 1,575 of 10,000 writes done, and passes unchanged. So does the rig's stage `slow-link`.
`TestAHostWhoseLinksWereSlowLeadsAgainOnlyOnceTheyAreQuick` and `TestOverloadOfLinksThatAreAllSlowMovesNoLeader` guard against going round.

**Cost.** Under strain, up to 64 KiB to each peer and back in three timeouts; and while a leader's path is slow, up to 4 MiB from a successor, for a quarter of a timeout. Speed was not measured.
Four fields that were zero gained a meaning. An earlier build is never found quick, so all hosts need the fix.

**Left.**
- A host that carries over 2 MiB in a timeout is not judged (`TestALeaderWhoseSlowLinksStillCarryMegabytesDoesNotSetItsGroupsPace`). The padding would be many megabytes, and there the limit may be a processor that every leader would fill, while padding passes it cheaply.
  A first form, in which the leader sent up to 1 MiB, caused elections in three cases of overloaded processors.
- Followers that are over a twentieth of a timeout apart never prove quick.
- A leader whose state machine takes 0.1 to 0.4 timeouts for each batch stays (`TestAMildlySlowLeaderDoesNotSetALoneWritersPace`). Tried and undone: a leader whose every batch has taken a twentieth of a timeout, for five timeouts, hands over to a follower whose batches took under a hundredth. That test passed. But a state machine that is slow only while it leads, as one
  under heavy reads may be, had 11 elections in 60 timeouts, and a slow preferred leader had 109. It would need further rules against both.
