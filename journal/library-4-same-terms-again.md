# A group on old disks elected the same terms again (library-4)

**How it showed.** Every store was put back and vouched for. One host returned late with its state machine's newer files, and answered linearizable reads with `a:5 b:53 x:50`, where the group had `a:5 b:100`.
The operator had risked the last writes, and not replicas that differ for good.

**The cause.** The group elected the same terms again, and made other entries in them. A stamp knows an entry by its term and index alone, so the files passed.

**The fix.** Unless a majority that is proven, and not vouched for, has granted its pre-vote, a candidate skips 2^24 terms, and up to as many again by its boot, which is random (`nextTerm`). Any later term is safe in Raft, and both models already let a candidate skip terms. The siblings:

- Old disks that are all present elect a leader with no vouching, and had the same bug. They leap too.
- Under `TrustDisk` nothing tells a reboot from a crash, so a candidate leaps if it has met no leader since it started. To leap always was tried, and cost an election: two candidates stood for different terms, and the later deposed the winner (seed 7204005).
- `Recover`, and so a restore from backups, begins a random incarnation, which every stamp names. It had no such bug.

Still not covered: a leader that was frozen from before the copies until after the vouching goes on with no election, and a candidate that was not put back cannot know that voters under `TrustDisk` were. Disks that are put back twice meet the same term about once in 2^24 for each term that was used.

**The tests.** Without the fix `TestFilesOfAnAbandonedHistoryAreNotBelievedThoughItsTermsAreElectedAgain` reads the wrong state, and `TestAGroupOnOldDisksDoesNotElectTheSameTermsAgain` finds a second leader of a term in each of its three cases. Both pass with it.

**The cost.** Terms are large after the first blackout, so where a term is written as a varint it takes four or five bytes, and not one. Two candidates that leap at once can cost one more election. Not measured. No format changes.
