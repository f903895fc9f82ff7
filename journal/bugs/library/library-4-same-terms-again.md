# A group on old disks elected the same terms again (library-4)

**How it showed.** Every store was put back and vouched for. One host returned late with its state machine's newer files, and answered linearizable reads with `a:5 b:53 x:50`, where the group had `a:5 b:100`.
The operator had risked the last writes, and not replicas that differ for good.

**The cause.** The group elected the same terms again, and made other entries in them. A stamp knows an entry by its term and index alone, so the files passed.

**The fix.** Unless a majority that is proven, and not vouched for, has granted its pre-vote, a candidate skips 2^24 terms, and up to as many again by its boot, which is random (`nextTerm`). Any later term is safe in Raft, and both models already let a candidate skip terms. The siblings:

- Old disks that are all present elect a leader with no vouching, and had the same bug. They leap too.
- Under `TrustDisk` nothing tells a reboot from a crash, so a voter that has not voted since it started says so, and does not count towards that majority. To leap always was tried, and cost an election: two candidates stood for different terms, and the later deposed the winner (seed 7204005).
- `Recover`, and so a restore from backups, begins a random incarnation, which every stamp names. It had no such bug.

Disks that are put back twice meet the same term about once in 2^24 for each term that was used.

**The tests.** Without the fix `TestFilesOfAnAbandonedHistoryAreNotBelievedThoughItsTermsAreElectedAgain` reads the wrong state, and `TestAGroupOnOldDisksDoesNotElectTheSameTermsAgain` finds a second leader of a term in each of its three cases. Both pass with it.

**The cost.** Terms are large after the first blackout, so where a term is written as a varint it takes four or five bytes, and not one. Two candidates that leap at once can cost one more election. Not measured. No format changes.

**Attack.** Both dialects and all three backends store terms in 64 bits, and no metric or alert subtracts them. Two cases still elected a term twice, and are mended:

- Under `TrustDisk`, a candidate that was not put back believed voters that were (`TestACandidateThatWasNotPutBackDoesNotElectATermThatItsVotersHaveForgotten`). A reply to a pre-vote now has the flag in `Index`, which earlier builds ignore and never set.
- A leader that was frozen until after the vouching ended it with Rejoins, or handed over, and the next term did not leap (`TestALeaderThatWasFrozenUntilAfterAVouchingLetsNoTermBeElectedAgain`). Now a vouched voter that started after the leader's election
  does not count towards a Rejoin, the leader steps down if a Rejoin needs it, and `MsgTakeOver` asks for a leap. That costs one election when a voter returns to a bare majority in which a vouched host has restarted. Not measured.

Under `TrustDisk` a frozen leader did the same, since to meet it ended a voter's doubt. Now only a vote does, and every handover leaps, which costs nothing as it has one candidate. That leader's own term is safe, for nobody else has led it.
`TestALeaderThatWasFrozenLetsNoTermBeElectedAgainThoughDisksAreTrusted` and its sibling with a handover find a second leader of a term without that. The first election after a voter's restart now usually leaps under `TrustDisk`.

**Second attack.** No leader steps down twice for one cause, since the quorum that granted its pre-vote never counts as vouched for later. But the rule had a further cost. A voter whose disk is full or hangs still answers, so the leader does not step down.
If the voters that keep up are a quorum only with one that was vouched for later, then every Rejoin waited, and that vouching did not end (`TestAVoterWhoseDiskHangsDoesNotHoldBackARejoinAfterAVouching`).
Now a leader whose Rejoin has waited for a timeout hands over to such a peer. The term leaps, and that peer counts from then on. It costs one handover. To step down instead could go on for ever, since the faulty voter can again be first to grant the pre-vote.

**Third attack,** by reading, on the rules for `TrustDisk` and on that handover. Nothing was found: a successor counts each peer that has answered its rehearsal, so the handover does not go round.
