# A replica answered reads from writes that its group had given up (library-13)

**How it showed.** Hosts 1 and 2 were put back and vouched for, and went on. Host 3 returned on its own disk, and answered linearizable reads with `a:5 x:50`, where the group had `a:5 b:3`.
It had a snapshot of the abandoned entries, or, since [library-7](library-7-last-survivor.md), had been backed up while it was cut off.

**The cause.** A follower takes its log to equal the leader's as far as it has committed, and had applied more than the index that the read waited for.

**The fix.** The new history has [later terms](library-4-same-terms-again.md). So a replica stops if an append, or the answer to a read, shows an entry at or before its commit index with a later term than it has there (`isForsakenBy`).
It keeps all that it has, which may be the last copy of those writes, and says what to do. A leader that offers a snapshot beyond its commit index still refills it.

**The test.** Both cases of `TestAReplicaThatHasCommittedWhatItsGroupGaveUpAnswersNoRead` read the wrong state without the fix, 5 times of 5, and pass with it. The simulator and the models never vouch for old disks.

**The cost.** One comparison for each entry that a follower is sent; not measured. No format changes.

**Attack.** Someone else looked for an honest replica that this stops, and found none. With the stop made a panic, 6,000 fresh seeds passed, with their recoveries, imports, stale take-ups, foundings and late messages.
By reading, a leader never names an entry from before its log's base, whose term it would not know, and a commit index that rests on a recovery's tentative stamp never reaches the node.
