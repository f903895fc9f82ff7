# pauses-3, check-5: a host that was cut off only from its leader completed nothing

**How it showed.** One path of three was cut. Every write and read through the follower at its end failed, for as long as the cut lasted. So did its large writes if that path lost only large packets.

**Cause.** The leader kept its quorum, and the other follower rightly refused the stranded one its vote. Nothing else looked at a member that the leader does not need.

**Fix.** A follower that a member has kept asking for three timeouts tries its own path to it with padding. If that comes back, it tells the leader. The leader hands over to it, if its rehearsal shows it in contact with
more members than the leader is (`raft/stranded.go`). That number rises each time, so leadership does not go round. A host whose own link is at fault returns no padding, and moves no leader.
Learners count too. A wait of one timeout was tried earlier, and stalled connections then caused handovers under overload.
So did the first form of this fix, in one run of the stage `overload`: it counted the timeout after the last complaint as well. If the leader still hears the member, their path must now be failing at that moment, and the leader not overloaded (`TestAConnectionThatStallsUntilItIsReplacedMovesNoLeader`).

A transfer to a named host must not lower the number, or the fleet would return leadership at once. That also mends [pauses-5](pauses-5-return-to-a-bad-leader.md).
A leader that must go, because it drains, lags or is damaged, takes any successor as before.

**Test.** `TestAHostThatIsCutOffOnlyFromItsLeaderCompletesRequests` and the rig's stage `cut-from-leader` failed without the fix, and pass unchanged. `stranded_test.go` in `internal/replica` adds large packets, a learner, a preferred leader, and a host whose own link is broken.
`TestAHostThatIsCutOffOnlyFromItsLeaderDisturbsNoOther` forbade the handover, and [was replaced](../../testing/changed-checks.md#a-handover-for-a-stranded-host).

**Cost.** The stranded host is out for about four timeouts, and the group has one handover. A transfer to a named host waits until every member that the leader hears has answered the rehearsal, where a quorum was enough.
After a network fault it can fail for up to 20 timeouts, until padding is tried again; or for 30, if the successor's path to a host of an earlier build has failed. Three fields of messages that were zero gained a meaning. All three hosts need the fix.

**A less fit voter.** At first nothing moved if every follower that reached the stranded host was less fit than the leader. One with a slow disk now takes over, if it says that it has had no reason to give leaderships away for 30 timeouts.
`TestAHostThatIsCutOffFromItsLeaderCompletesRequestsThoughOnlyALessFitVoterReachesIt` had no write done without that.

**A voter that copies, or whose disk keeps hanging.** Letting one with syncs of over half a timeout lead was tried at first: it handed back, 14 to 16 elections in 60 timeouts, and other hosts' writes failed too.
The mistake was the handing back. Such a leader can go on, so its transfers now ask for as many contacts as it has. It takes any successor only if it drains, is full or damaged, or lags for over twice its longest recent stall or five timeouts.
That made the 30 timeouts needless, and they are gone. `TestAHostThatIsCutOffFromItsLeaderCompletesRequestsThoughOnlyAVoterThatCannotLeadReachesIt` was an expected failure, and passes unchanged.
The other hosts gain too, since the quorum no longer needs the slow disk: a lone writer did 15,968 writes in 100 timeouts, where it had done 165. One test forbade the takeover, and [was replaced](../../testing/changed-checks-bugs-leaders.md).
It costs a copying leader's transfer the wait for every member that it hears, and such a leader keeps rehearsing while the cut lasts.

**Left.** Nothing moves if each such follower is full or draining. Passing requests on through a third host would be a new feature.

**Attack.** Someone else timed a named transfer beside a dead, drained, slow or hung third member, beside learners that lack the log, and after passing cuts. None took longer than before.
It fails for as long as the successor cannot reach a learner that the leader does, as intended. Real fleets with two or three of five hosts of ea7e7c7, both releases among them, had no crash and no wrong answer
under lost large packets, a cut, loss and a narrow link. Leaders returned within 5 s, or after 31 s if the host that had lost its large packets was new.
The rule for a less fit voter was only read. A host that is [blamed for its links](../check/check-6-a-leader-on-a-slow-link.md) does not take over from a fit leader, and that can last for 600 timeouts.
