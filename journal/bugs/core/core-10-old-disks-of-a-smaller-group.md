# Two old disks of five lose writes if the group then had three voters (core-10)

**How it showed.** Host 3 of three was down while the group grew to five, and saved writes. Hosts 1 and 2 were put back to disks from before that, and host 3 returned.
The three were every voter by their logs, elected a leader, and replaced committed entries. Two of five are a minority, which the documents took to be enough.

**The cause.** A replica knows the voters only from its own log. By that, the old disks are two of three.

**Why it was thought to have no fix.** Until they hear of the new voters, the three are in just the state of a group of three that never grew, and in which two machines have rebooted. That group must serve with no command.
To make a change of voters wait for every present voter would not help, since a dead one could then never be replaced. It would help never to count unproven voters, but every blackout would then need a vouching, which is no safer.

**Attack.** A second reader tried to refute the argument.

- *Let a change wait only for the voters that it keeps.* That stops this schedule, and a dead voter can still be removed. But the removed one then returns with its old log, which names the same three voters, and the loss is the same.
- *Count unproven voters only if all of them are unproven.* Host 3 need only have rebooted too.
- *Ask the directory, or every known host.* The directory may be on the same old disks, and a silent host would then stop every group after a blackout.

So the argument stands while the new voters are silent. It did not cover new voters that are up, which were outvoted if the three were quicker. [That is mended](core-13-witnesses.md).

## The fix, which is partial

That argument shows a cost in availability. Two rules in `internal/raft/rollcall.go` now pay it.

1. **Growth waits.** A change that makes more old disks a minority (to five voters, to seven) waits until every voter that stays has the entries that added the new ones. After three silent timeouts it is refused, and names that voter.
   A group that only takes back a voter by which it has shrunk is exempt.
2. **A roll call.** An election that counts an unproven voter first needs an answer from each learner, and none may have a newer log. An unproven replica withholds its own pre-vote likewise.
   The election of a handover has no pre-vote, so it counts proven voters only.

So a minority of old disks loses nothing while one voter of their time is still a voter, on a disk that is not old, and the learners that it knows are still voters too.

| option | why not |
|---|---|
| Never count an unproven voter. | Every blackout needs an operator. |
| Ask every known host, and let one stay silent. | This was built (acea3250), and also stopped a voter that was removed while it was down. It was undone: see the attack below. |
| Let no learner be silent. | Two seeds of 10,000 stopped for one dead learner. |

An empty learner joins a cluster only through a leader, and so takes no question. Its handshake stands for its answer. Three seeds of 5,000 showed that need.

**Beside 93481c62.** The question is a `MsgProbe` with a flag that the earlier build ignores. That build does not answer for a group that it does not hold, so it is also sent a heartbeat of term 0, which it answers with `MsgMissing`.
The loss is prevented if the leader that grew the group and the voter whose disk is not old both run this build.

**The tests.** `TestTwoOldDisksFromWhenTheGroupHadThreeVotersLoseNoWrite` passes unchanged. The others are in `internal/raft/rollcall_test.go`, `internal/lab/sim/growth_test.go` and `test/scenario/outgrown_test.go`,
the model is `test/spec/growth.pml`, and the planted bugs are `standing-roll-call-*`. On real processes 93481c62 read 1 after 21 writes. This build waited, and then read 21.

**The cost.** A group with a dead voter cannot grow to five until that is removed. After a blackout, a dead learner makes its group wait for a vouching, if that has a second learner, an even number of voters or a joint change.
Otherwise it adds an election timeout. A group without learners asks nobody, and the path of writes is unchanged.

**Attack.** An independent test on real processes tried the version that asked every known host.

- After a plain blackout, 120 hosts on three processors did not serve in 40 s, and grew from 1.4 to 8.6 GB, since each dialled every other. 93481c62 served after 10 s.
  Two absent spares stopped every group, and so did two given-up replicas of 93481c62 for theirs. Those are ordinary faults, and the loss needs four at once, so only learners are asked now.
- Growth waited where it need not: after one voter of five was removed beside a dead one. Hence the exemption, and the fleet promotes first there (`TestOneOfTwoDeadVotersOfFiveIsReplacedWithoutJointConsensus`).
- A learner of 93481c62 shows entries that were never committed, and stopped its group. It now counts as silent.
- The first claim for mixed builds was false. A voter of 93481c62 that alone knows the learners calls no roll.

**What is left.** Every voter of the smaller group is on an old disk, or was removed while it was down and returns, and no newer voter reaches them. They then have the bytes of a group that never grew, after a blackout.
If they know no other host, a rule that stops them stops that group too, or forbids growth. If they do know one, [they ask it](core-130-old-disks-asked-nobody.md).
`TestOldDisksAndARemovedVoterThatKnowNoOtherHostLoseNoWrite` and `TestThreeOldDisksOfSevenThatKnowNoOtherHostLoseNoWrite` are expected to fail.

## A second pass: removals in the model

`growth.pml` now removes and demotes voters, and has the exemption for taking one back. With six hosts and seven entries it holds while a removed host stays away or knows of its removal, and it fails if the exemption outlasts one growth.

**It found a loss that the claim had missed.** Host 3 stays a voter, but is down from when it has heard of the learners 4 and 5. Both are promoted. Host 4 is later replaced and erased, and runs empty.
Its answer passed for that of a learner that was never invited, so the silent host 5 counted as the only one, and was skipped. On seven real hosts that read 1 after 2 was acknowledged, and a new voter then deleted its replica.

| attempt | result |
|---|---|
| Skip a silent learner only if the log has no other. | Kept. The real hosts waited, and then read 2 (`TestALearnerThatWasReplacedAndErasedDoesNotExcuseASilentOne`). 5,000 seeds passed. After a blackout, a dead learner beside an empty one now needs a vouching. |
| Count every empty learner as silent. | Not kept. Seeds 72108669 and 72109397 of those 5,000 never healed, and `TestAGroupHealsAfterABlackoutThoughItsLearnersAreEmpty` failed, though every host was up. |

So the loss stands if every learner that host 3 knows answers, and none has a newer log (`TestOldDisksLoseNoWriteThoughEveryLearnerThatTheyKnowWasReplacedAndErased`). Real hosts read 1 there too.
Once [peers kept notes](../../design/notes-of-peers.md), the same run waited and read 2. That needs host 3 to have a note from after the snapshots, which is not certain.

**[Anchors](../../design/anchor.md) close all of these cases,** since an old disk is then stale whatever it knows. Those real hosts waited and read 2, and `TestAnchoredDisksFromBeforeAGroupGrewElectNobody` has three old disks of seven.

**A proof for hosts without anchors.** Assume that after a blackout a group must serve, without an operator, once all of its members are up on sound disks, whichever other hosts are away.

1. *The good run.* A, B and C are the only members. At time 1 all hosts lose their power. At time 3 only those three start. They must serve.
2. *The bad run.* At time 1 the disks of A and B are copied, and C loses its power. C is removed, which must be possible with C dead. D, E and F are added, and a write is saved. At time 2 all lose their power, and the two disks are put back. At time 3 only A, B and C start.
3. At time 3 the three have the disks of time 1, no memory, and no message from anyone else, in both runs. So they serve in both, and in the second without the write.

Nothing that peers keep helps, since whoever has learnt anything after time 1 is away or put back. To refute the proof, drop the assumption, which is what asking every host did: two absent spares then stopped every group.
Or forbid growth until each removed host has heard of its removal. That stops this run, but not three old disks of seven, and a destroyed host would never hear.
