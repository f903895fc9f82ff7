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

## The fix

That argument shows a cost in availability, and two of the rejected ideas mend each other's gaps. Both are in `internal/raft/rollcall.go`.

1. **A roll call.** An election that counts an unproven voter first needs an answer from each learner and each other known host, and none may have a newer log. An unproven replica withholds its own pre-vote likewise.
   The election of a handover has no pre-vote, so it counts proven voters only.
2. **Growth waits.** A change that makes more old disks a minority (to five voters, to seven) waits until every voter that stays has the entries that added the new ones. So the voter that completes the old disks' quorum knows whom to ask.
   After three silent timeouts the change is refused, and names that voter.

| option | why not |
|---|---|
| Never count an unproven voter. | Every blackout needs an operator. |
| Ask only learners, and let growth wait. | It has no cost in a blackout, but misses a dead voter that was replaced and returns. |
| Ask only the known hosts. | It misses a cluster of three that was given two new hosts while one was down. |
| Let no host be silent. | One dead host would stop every group after a blackout. Two hosts outside the old log must know better if the old disks are a minority, so one may be skipped. The model refutes skipping two, or one whatever the learners. |

**What went wrong on the way.** The first version left 3 of 5,000 seeds leaderless (67101808, 67102574, 67104142). An empty host joins a cluster only through a leader, so it took no question. Its handshake now stands for its answer.
That version also never asked a lone other host, since it could be skipped. It now gets a timeout.
The second version skipped nobody beside a learner, and two seeds of 10,000 stopped for one dead learner (67105061, 67109841).

**Beside 93481c62.** The question is a `MsgProbe` with two flags that the earlier build ignores. That build does not answer for a group that it never held, so it is also sent a heartbeat of term 0, which it answers with `MsgMissing`.
The loss is prevented if the candidate, or any one unproven voter, runs this build. A leader of the earlier build does not wait before it grows.

**The tests.** `TestTwoOldDisksFromWhenTheGroupHadThreeVotersLoseNoWrite` passes unchanged. The others are in `internal/raft/rollcall_test.go`, `internal/lab/sim/growth_test.go` and `test/scenario/outgrown_test.go`,
the model is `test/spec/growth.pml`, and the planted bugs are `standing-roll-call-*`.
On real processes 93481c62 read 1 after 21 writes, both with learners and with a removed voter. This build waited, and then read 21, alone and in two mixtures with 93481c62.

**The cost.** Seven real hosts served all keys 2.25 s after a blackout, against 2.22 s before, and 2.4 to 2.5 s in mixed fleets (one run each). One dead host adds an election timeout.
If two known hosts stay away, every group waits for a vouching, where only their own groups did; if one stays away, so does a group with two learners, in a joint change, or with an even number of voters and that host as a learner.
After a blackout each host dials every other. A group with a dead voter cannot grow to five until that is removed. The path of writes is unchanged.

**What is left.** Host 3 is removed while it is down. The group grows onto hosts that joined the cluster after the disks were copied. Host 3 is started again just as hosts 1 and 2 are put back, and no newer host reaches them.
The three then have the bytes, and get the messages, of a whole cluster of three after a blackout. So a rule that stops them either stops that cluster too, or forbids a group ever to grow once it has replaced a dead voter.
`TestOldDisksAndARemovedVoterThatKnowNoOtherHostLoseNoWrite` is expected to fail.

**Attack.** An independent test on real processes found three things.

- What is left is wider than that. It needs no removal if all three first disks are put back after the group has grown to seven (`TestThreeOldDisksOfSevenThatKnowNoOtherHostLoseNoWrite`, expected to fail).
  It also covers three that know one newer voter, if that is the silent host which the roll call skips. The argument is the same: each is a whole cluster after a blackout, in the second case with one dead spare.
- At level 1 the fleet could not replace one of two dead voters of five, since it removed that one first and could not grow back. It now promotes first there (`TestOneOfTwoDeadVotersOfFiveIsReplacedWithoutJointConsensus`).
- Two spare hosts that stay away after a blackout stop every group until a vouching. That is the cost above. If every leader made growth wait, two could be skipped, but a leader of 93481c62 does not.
