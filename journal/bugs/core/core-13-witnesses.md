# Old disks outvoted a host that was up and knew better (core-13)

**How it showed,** in three scripts that each committed another entry in the place of a saved write.
- Two old disks of five, from when the group had three voters, elected a leader before the two new voters had missed theirs ([core-10](core-10-old-disks-of-a-smaller-group.md)).
- A voter had the write, but its log did not count the vouching for an old disk. It was outvoted after its turn ([core-11](core-11-vouching-outvotes-a-witness.md)).
- Both disks with the write were put back. The third voter had heard of its commit, and voted all the same ([most disks lost](../../limits/impossible-most-disks-lost.md)).

**The cause.** A voter compared a candidate's log only with its own, and made no use of what it had heard of others.

**The fix** is `internal/raft/witness.go`. A replica withholds its pre-vote, from itself too, from a log that lacks what it has heard of.
- That is the highest commit that a leader has named. While no disk is old, such a log could not win anyway.
- If the replica is unproven or vouched for, it is also a newer log that has asked for its vote within a timeout, and whose refusal would not stop the election. Either that host is no voter by the replica's own log,
  or the replica is vouched for, and the host says that it hears the replica and has asked in vain for a timeout.
- An unproven replica gives no pre-vote for 1.5 timeouts after it starts, so that such a host can reach it.

The wait has no bound, so it must not be silent. `status.Group.Withholds` and `afloat status` name the host or the entry, and the two ways on: bring back or vouch for the disks that are not old, or give the writes up, by stopping the witness or restarting the voter that has heard.

**The tests.** The three scripts failed before, and pass unchanged: `TestTwoOldDisksFromWhenTheGroupHadThreeVotersDoNotOutvoteNewVotersThatAreUp`, `TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasTheWriteAndCannotWin` and `TestAVoterThatHasHeardOfACommitElectsNobodyWithoutIt`.
Three more beside them try the ways on, and voters of which the old disks have never heard. The simulator has the first story (`TestOldDisksOfASmallerGroupDoNotOutvoteTheVotersThatItHasGained`).
On five hosts in one process, with the new voters out of reach for 0.3 s, the first story kept its writes in five runs of five, and without the rule had not healed after 25 s. That test rests on a sleep, and was not kept.
Four planted bugs, `standing-witness-*` and `standing-heard-commit-ignored`, take out a clause each. The other models already let any vote be withheld, so they cover the safety of this. `spec/witness.pml` shows its gain, and refutes each clause's absence, with the timers as assumptions.

**The cost.** After a blackout the first election comes 1.5 timeouts after the last start, and came after 0.2. The replicas are unproven for that much longer, so a disk that is lost meanwhile makes a vouching necessary. A true vouching that is given before a voter with a newer log has been heard may have to be repeated.
A pre-vote now uses the flag `Overdue`, which earlier builds ignore and never set, so one of those is still outvoted after its turn. No format changes. The delay was not measured on real hosts.

**What is left.** All of it is kept in memory. A voter that restarts forgets the commit, and a witness that is silent for a timeout is outvoted. A heartbeat gives no term for its commit, so an old log that is long enough, but holds other entries, passes.
A voter that has only heard of a commit does not stop a vouched majority that can do without it.

**Attack.** The wait can also strike where no disk is old. A witness that is no voter and is deaf, or a voter that reaches only one of a vouched majority, keeps its group leaderless until its links are mended or it is stopped, as status says.
Before, the others elected. Each looks just like one that has a saved write, so that is a cost of the fix (`TestAWitnessThatIsPartlyCutOffIsNamedAndWaitedForUntilItIsMendedOrStopped`). Such a voter is still outvoted if it begins to ask only when the others do.
By reading, a commit that was heard bars no log after a recovery or a vouched election, since both end in a later term, and ea7e7c7 asks again after a refusal.

**An attempt at what is left was not kept.** An unproven or vouched replica heeded every newer log that had asked for its vote, and never forgot it.
`TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasShownTheWriteAndFallsSilent` then passed. But a true vouching no longer revived a group whose longest log had died: nine tests of package raft failed, and 10 of 2,000 seeds never healed.
The two cases look alike, so a fix needs a second, stronger word from the operator. That test is expected to fail.

**A second look.** What is left here and in core-11 begins with a vouching for an old disk. A host with [an anchor](../../design/anchor.md) knows such a disk as stale, and takes no vouching for it, whoever is silent, late or damaged
(`TestAnchoredDisksThatAreAllPutBackAnswerNothingThoughTheyAreVouchedFor`).

No rule on logs can do the same. Of five voters, let host 2 alone have an entry, show it after a blackout, and die. In one run the leader sent it only to host 2, and lost its power before its own sync. In the other, hosts 1 and 3 had it too, and were put back.
Every log and every vote request is the same in both, since no commit index is stored, and to store one would not help if the power fails before host 2 hears of the commit. A true vouching must revive the first.
So only a record of the *disks'* progress can tell them apart.

[The peers' notes](../../design/notes-of-peers.md) are such a record, but lag by seconds. That second run, on five real hosts:

| | the vouching for the old disks | a read |
|---|---|---|
| the power fails 7 s after the write | is refused | waits |
| it fails at once, within a second of the snapshots | is taken | **gives 1 after 2 was acknowledged** |
| the same, with anchors | is refused | waits |

**A second reading,** by a model that wrote none of this. The two runs are indeed alike, and the argument stands where the voter with the write is never heard.
It does not stand for a voter that has shown its log. It assumes that the first vouching must revive the group, which is a cost in availability and no necessity.
The stronger word that the failed attempt lacked exists: a restart forgets what a replica has heard, and status already advises one to give up a commit. A vouching could be refused until then. The reader wrote no code for that.

**That attempt was made, and not kept** (f802f116). A vouched replica heeded, until its restart, any newer log that it had been shown before the vouching by a host that had since fallen silent. The expected failure passed.
But four other tests of package raft failed, among them `TestOneVouchingByStatusRevivesAnyBareMajority`, and 3 of 2,000 seeds never healed. They hold the promise that a majority serves once it is truly vouched for.
To refuse the vouching instead would break that promise in the same runs.

The refusal has since been built, and that cost taken: see [core-152](core-152-a-vouching-beside-a-silent-witness.md).
