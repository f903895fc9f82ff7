# check-6: a leader on a slow link set its group's pace

**How it showed.** With 4 Mbit/s at the leader, a tenth of the writes were done, and the rest refused. The other hosts could have done all.

**Cause.** To the leader that is overload: bytes arrive, and nobody is ahead of it. Only a measurement of the followers' paths tells the two apart.

**Fix** (`raft/speed.go`). While writes are refused or given up, at the leader or at a follower, the leader times its paths with 64 KiB of padding. If one is slow twice, three timeouts apart, it begins a handover in which the successor times its own.
Those must carry eight times what the leader's host does, and 256 KiB at the least, which is more than the usual burst of a limit of rate. The leader hands over only if the successor has more quick paths than it has, and a majority.
Under overload of equal links no path is that quick, and if disks or state machines are the limit the leader's are not slow. The host is then "stalled" until its slow paths prove quick, which it tries every 30 timeouts, or for 600.

**Test.** `TestALeaderWithASlowLinkDoesNotSetItsGroupsPace` had 478 of 10,000 writes done, and passes. So does the rig's stage `slow-link`.
`TestAHostWhoseLinksWereSlowLeadsAgainOnlyOnceTheyAreQuick` and `TestOverloadOfLinksThatAreAllSlowMovesNoLeader` guard against going round.

**Cost.** Under strain, up to 64 KiB to each peer and back in three timeouts; and while a leader's path is slow, up to 4 MiB from a successor, for a quarter of a timeout. Speed was not measured.
Four fields that were zero gained a meaning. An earlier build is never found quick, so all hosts need the fix.

**Left.**
- A host that carries over 2 MiB in a timeout is not judged (`TestALeaderWhoseSlowLinksStillCarryMegabytesDoesNotSetItsGroupsPace`). The padding would be many megabytes, and there the limit may be a processor that every leader would fill, while padding passes it cheaply.
  A first form, in which the leader sent up to 1 MiB, caused elections in three cases of overloaded processors.
- A leader with a slow processor stays (`TestALeaderWithASlowLinkOrProcessorDoesNotSetItsGroupsPace`). That passed at first, and was undone: see below.
- Followers that are over a twentieth of a timeout apart never prove quick.
- A leader whose state machine takes 0.1 to 0.4 timeouts for each batch stays (`TestAMildlySlowLeaderDoesNotSetALoneWritersPace`). Tried and undone: a leader whose every batch has taken a twentieth of a timeout, for five timeouts, hands over to a follower whose batches took under a hundredth. That test passed. But a state machine that is slow only while it leads, as one
  under heavy reads may be, had 11 elections in 60 timeouts, and a slow preferred leader had 109. It would need further rules against both.

**Attack.** Someone else found two ways in which healthy hosts were blamed. Both are mended.
- All links were slow for some timeouts, and recovered. The leaders' old timings were compared with their successors' new ones, so up to 7 of 9 groups changed leader, and two hosts of three were stalled.
  A leader now times its slow paths once more after the successor's (`TestLinksThatAreAllSlowForAWhileMoveNoLeaderAsTheyRecover`, of whose 6 cases 5 failed). That adds a third of a timeout to the handover.
- Equal processors were overloaded by small writes. The leader was too busy for its padding and the followers were not, so nine groups had up to 25 handovers in 150 timeouts, where they had had none before the fix.
  Padding cannot tell that from a leader whose processor alone is slow, and overload comes first. A timing for half of which the host was busy now shows nothing (`TestOverloadOfEqualProcessorsBySmallWritesMovesNoLeader`).

These costs were measured in simulated time, and stay:
- At a round trip of 60 ms no path proves quick, so a host that has [resigned](../pauses/pauses-8-a-leader-with-a-very-slow-link.md) leads again after 600 timeouts, where it did after 30. A drain takes such a host as a successor all the same.
- While a path is slow and nobody does better, each strained group keeps rehearsing handovers. With 300 groups that added a third to the messages, and a named transfer waited up to a timeout longer.
- Padding is sent for each shard and peer, not for each group. Where processors took 3 µs a byte, it cost 15 to 25% of the writes of an overload.

**Later.** What was left is mended by [comparing costs](../../design/the-cost-of-a-leader.md).
