# Two old disks of five lost saved writes (core-1, check-2)

**How it showed.** Hosts 1, 2 and 3 saved some writes. Hosts 1 and 2 were put back to snapshots of their disks and booted, and host 3 was away.
The four elected a leader, a read gave 0 after five acknowledged writes, and host 3's copy was overwritten when it returned. One zone's restore is enough for the two old disks.

**The cause.** Unproven voters counted in "a majority plus one". That outvotes one old disk, and not a minority of them.

**The fix.** Unproven voters count only in a quorum of every voter (`raft/quorum.go`). Nothing less will do: of p proven and u unproven answers any minority may be old, and the rest must still be a majority.
For three and four voters that was the rule already. The rule that a leader steps down "if an election would commit" is deleted: a quorum of every voter that has the entry holds the proven majority that keeps it in office.
The rule that an unproven boot must have answered the pre-vote stays. It now takes three restores in turn to show why (`TestThreeReplicasRestoredInTurnDoNotCommitForADeposedLeader`, and `ANY_BOOT_COUNTS`).

A vouching is needed more often now, so `afloat host vouch` takes a list of hosts, and status gives one whole command for the groups and the directory. It does so too where a group keeps its leader
only because a voter whose disk hangs still answers.

**The tests.** Without the fix, `TestTwoOldDisksOfFiveDoNotOutvoteASavedWrite`, `TestTheOriginalsOfTwoMovedStoresDoNotOutvoteASavedWrite`, `TestAZoneThatIsPutBackToOldDisksLosesNoSavedWrite` and the simulator's
`TestTwoRestoredHostsOfFiveWaitForTheOneThatHasTheirWrites` go on without a saved write. With it they wait for host 3, and have the write. Both models and the simulator's storms now allow a minority of unnoticed old disks, where they
allowed one, and the models refute the former rule (`MAJORITY_PLUS_ONE`). `TestAfterABlackoutFourOfFiveServeOnceTheCommandThatStatusNamesIsRun` checks the advice on real processes.

**The cost is availability.** A group of five with fewer than three proven voters needs all five, where it needed four. So it waits for the missing voter, or for the operator, in these cases:

- after a blackout from which one machine does not return, or returns with a lost or damaged disk;
- when one voter is down, or its disk hangs, and two others reboot together.

After a blackout it also resumes only once its slowest machine has booted. A group of seven needed five, and needs seven. No format changes, and speed was not measured: the count is the same work.

**Attack.** `TestAnyMinorityOfOldEmptyOrCopiedDisksLosesNoWrite` moves a minority of three to six hosts between old, empty and copied disks, while the voters change and logs are compacted. It held for 2,000 seeds, and fails in about one of 200 under the former rule.
On 15 real processes in several cells, with each release, and one or two machines dead after a blackout, the one command that status named gave every group a leader. The rule that was deleted can indeed never apply now.

- Status went by the voters of the first replica that it found. If that had missed a promotion, and the new voter was dead, it advised no vouching. It now goes by the latest log (`TestStatusAdvisesVouchingByTheVotersOfTheLatestLog`).
- Two cases of the advice are still inexact. It counts the voters of a joint change as one set. And it judges a group that has a leader by which voters lag, so it misses a disk that has hung since the last commit, and can be given for a moment while slow voters commit.
- The old disks must also have been a minority when they were copied: see [core-10](core-10-old-disks-of-a-smaller-group.md).
