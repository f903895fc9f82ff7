# Returning from a blackout with dead hosts

**The problem.** [Keepers and fences](keepers.md) let a fleet do without a few hosts after a blackout, but four things were left.
Every rebooted host still dialled every other, and 153 hosts on three cores did not serve in 60 s. A new fleet had no fences until a `rollout commit`.
Ten hosts with two dead still waited. And a dead learner kept its group down.

## Asking

A fence is noted by half of the fleet plus the silent, and the promise is that any half may be restored. So no fixed, bounded set of answers keeps that promise.

| option | result |
|---|---|
| Ask only the keepers, and fence to those | Loses a write once a host's keepers are restored with it. That narrows the promise. |
| Ask a fresh random sample | Keeps the promise only with some probability, and needs a larger fence to make that good. Not built. |
| A keeper's word counts once it has refreshed its own notes from the fleet | The refresh must be later than the keeper's boot, which is the same question again. Not built. |
| Gossip over the keepers' lines | Each host would carry, for each asker, who has answered: 45 KB a message at 600 hosts, and all of it again for each host that boots late. Not built. |
| A tree of relays | Bounds every host's connections. But each dead inner host costs a dial's timeout, and needs a way round. Not built. |
| **Three relays, each with a line to every host** | The answers are the very same, so the model and the simulator need no change. |

A relay numbers the questions, and asks each host for all that it has not yet asked it. So a dead host holds up nothing, and an answer is always read after its question was put.
Always three are used, since failing over would need timers, and hosts that boot at different times would choose differently.
If all three are dead, a host asks 32 others in each election timeout. So it does at once if it meets a host of 4e5f285d, which answers no relay.

The three relays do pay for the size of the fleet: two connections for each host, and a few bytes for each pair of hosts. At 10,000 hosts that would be 20,000 connections, beyond the transport's limit of 4,096 peers.
Each set of three would then have to serve a part of the askers. That is a change of `runs.Relays` alone, and is not built.

Keepers were 14 and one for every 40 hosts, so that twelve always answered. They are now 16 at most, and a start waits for twelve of them. With one host in a hundred dead, five of 16 are so for one host in 2.5 million.

**Measured** in one process on the fake clock, once each: a group in each cell of five, one host in a hundred dead, and the first four seconds after a blackout of all.
The processor's time includes the start, and a shared heap that grows with the fleet.

| hosts | dials a host, before | with relays | most by one relay | CPU a host, before | with relays |
|---:|---:|---:|---:|---:|---:|
| 50 | 82 | 46 | 142 | 67 ms | 55 ms |
| 150 | 237 | 55 | 310 | 169 ms | 70 ms |
| 600 | not run | 57 | 1,091 | not run | 103 ms |

Every group was healthy after 2.7 s, at each size. So connections meet the aim of 1.5 times from 50 to 600, and the processor's time, at 1.9, does not.
A profile at 300 hosts showed one term that grew with the fleet, the count of known hosts in each handshake. That is now taken once in a tick; its gain was not measured.

`bench/wide` gives a smaller ratio of CPU for real processes on 32 quiet cores, at a86f5aa6, in one run each. A blackout cost a host 331 ms beyond idling and 97 dials at 50 hosts, and 428 ms and 142 dials at 600: 1.29 and 1.46 times.
The fleets of 50 ran twelve at once, so that the machine was as full. They took 6.6 s, and that of 600 took 17.3 s.

**Under load,** the stage `blackouts` has 150 hosts, each with a supervisor and a door, two of them dead, under checked load. All 450 processes shared four cores of an overloaded machine.
The times are from the start of the last host until every group that had all of its voters had taken a write.

| blackout of | first run | second run |
|---|---:|---:|
| a cell | 3.3 s | 4.4 s |
| two zones | 5.7 s | 4.5 s |
| everything | 10.4 s | 7.9 s |

The first run missed the 10 s, while the machine stalled for 0.9 s. It then ended on a fault of the new stage, which judged a status that 21 running hosts had not answered in time. The stage now waits for one that all have answered.
The second passed, with 64,526 answers checked. Its hosts took 4.7 s to be started. An earlier run was stopped, since the rig itself took 15 s to start 60 hosts.

## Small fleets

**This rule was built in ae39b4d9, and then removed.** Its second reader would not accept what it gives up, which is told below: no promise may be narrowed for a shorter wait.
Since no rule avoids that, fleets of under 15 hosts keep their wait for all but one. Its tests went with it, and the one on ten hosts now demands the wait.

A fence of the large kind would need seven of ten hosts. A bare majority leaves one host in common with the answers, and that one may have been restored a year ago, and have forgotten.
So an answer counts only if it is **firsthand**: the very process that gives it has heard an earlier run of this disk. It was then running at any later fence, or has heard the store since.

A search of all histories of seven steps, with the real `History` and `Notes`, finds no firsthand answer that misses a fence (`TestAFirsthandAnswerShowsEveryFenceThatItsHostHasNoted`). It refutes each of these:

| variant | how it fails |
|---|---|
| A note that was read from disk counts | The witness was put back to before the fence. |
| A note of the asker's present run counts | The old copy has told that witness itself, since another of its groups was proven. |
| A start counts though its last run left a replica unproven | The old copy did that in its last run, and has rebooted again. |

Ten hosts with two dead now serve 2 to 3 s after three others have rebooted (three runs on real processes). After a blackout of all, no answer is firsthand, so they wait as before, and status says so beforehand.

**What that gives up.** Suppose that every disk which has a write is restored, with no promotion since the copy, and that the only two hosts which have heard those disks since are silent. Ten hosts waited in that case, and now serve.
No rule avoids it: the five hosts that answer have heard the same as after a reboot on sound disks. It needs those five to have been cut off from all of the restored hosts, or copies from the last second. Large fleets have always had that case.
A promotion among 10 to 14 hosts now needs half of them up, or declared dead.

## Learners

A learner that was up never held a group up, so healing as such costs nothing. A dead one did: a read-only replica, a spare that died, a demoted voter. The copy of the leader's disk might be from between the fence and that learner's promotion.

| option | result |
|---|---|
| Fence after the promotion is in the leader's log, and hold that entry back meanwhile | Writes would wait behind it for the whole fence. |
| Mark a learner once it has been silent for a while | Misses the learner that dies in the blackout itself. |
| Mark a learner in the log only, by an entry that changes nothing | A snapshot loses the mark. |
| **A learner is on standby from when it is added, and an entry takes that mark away before the fence** | One more entry for a promotion in two steps, and one flag in a membership at level 3. |

To the model a learner on standby is no member, but may take entries. That holds over 9,055,213 states, and over 5,382,554 with five entries.
To promote straight from standby loses a write in four entries (`PROMOTES_FROM_STANDBY`). To demote straight to standby is the model's `REMOVES_AT_ONCE`, and loses one in three.
A group grows only once every voter that stays has the entry that took the mark away. So a voter on a sound disk still knows whom to ask, however many other hosts were restored.

## A new fleet

| option | result |
|---|---|
| Found each group at protocol level 3 | The directory would need a second kind of commit, for groups that are added later and for hosts that join. |
| **`afloat init` runs the commit** | No new state. `local up` has always done so. A cluster file with a first rollout, or `--no-commit`, leaves it out. |

That showed a bug in every committed fleet. A repair judged a group's memory by its log, which is compressed from level 2, and so ran a small host out of memory. Replicas now report what compression has saved.

## What still needs an operator

- A group with a dead voter, unless the hosts have anchors. [No rule can mend that](../limits/impossible-reboot-with-none-to-spare.md).
- Every group of a host that has two dead hosts among the members of its groups. To drop that rule would narrow a promise, for copies from the last second.
- Any fleet below level 3 with two dead hosts, and one of under 15 hosts after a blackout of all.

Status names the groups for each beforehand.
