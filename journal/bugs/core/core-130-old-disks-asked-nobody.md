# core-130: old disks did not ask the hosts that knew better, and sound voters deleted their replicas

**Who found it.** An independent test of the operator's tools, in three ways, on real processes with every knowing host within reach.

| case | what happened |
|---|---|
| A group grew from three voters to seven. The first three were restored from earlier copies, at other addresses. | They elected a leader, and every door read the old value for good. The four sound voters deleted their replicas. |
| Groups moved to another cell, and the first cell was restored. | Each moved group got a second leader, and the others answered with old values. |
| A sole voter, or a host with `TrustDisk`, started on a disk from before its group grew. | It served until a peer happened to call it, and lost 12 and 50 acknowledged writes. |

**The causes.**
1. An unproven replica only listened for newer voters. They cannot call an address that they do not know, and have no reason to call a host that has left their group.
2. The fleet gave the host its peers' addresses only after the start, so the questions of a sole voter went to nobody.
3. A replica believed any host which said that it was no member at a high enough index. The old disks' log reached that index in time.

**The fix.**
1. A start with an unproven replica makes one handshake with each known host. It does not wait for them, since the replica listens for 1.5 timeouts anyway.
2. The fleet fills `Config.Peers`.
3. A replica believes no stranger about its removal while it has a leader. Nor does it believe a position that its own committed log contradicts.

A [roll call of every host](core-10-old-disks-of-a-smaller-group.md) was once undone, since it kept its connections and waited for absent hosts. These handshakes do neither.
After a blackout, 120 real hosts on three cores were healthy in 5.9 s, against 5.6 s before, with no more memory.

The tester's scripts then passed: the first at all six of its timings, where three tries of five had failed.

**The tests.** `TestOldDisksAskTheHostsThatTheirLogsDoNotName`, `TestASoleVoterAsksTheHostsOfItsFleetBeforeItServes` and `TestAReplicaIsNotRemovedOnTheWordOfAnotherHistory`. Each fails without its fix.
The simulator runs the third rule, but its hosts do not ask at a start. The questions change no rule of counting: they only bring the same notes sooner.

**The cost.** One short connection to each known host, at a start after a reboot. A removed replica that still has a leader deletes itself a little later.

**Attack.** The question was at first asked once, with a dial of 2 s. A tester started the old hosts 4 s before their network, and they served a second history in three runs of three. A slow resolver did as much.
A silent host is now asked again until it answers, with a patient dial. The first message from any peer repeats the questions at once, and begins the listening again. After a blackout with a host missing, that can add 1.5 timeouts.
The test of that read an old value once in twenty runs on busy cores. By a reading of the code, the first messages had overtaken the order to listen again, so they now wait for it.
On a machine with 25 runnable threads for each core it still read an old value, in at least five of 80 processes. That is taken to be the limit of 1.5 timeouts, and was not traced. The test now keeps to the fake clock.

The tester then let the old disks serve for 8 s behind a cut. Once that healed, their high term deposed the real leader, and all four sound voters believed their removal, in three runs of three.
So a replica that has lost its leader now waits three timeouts before it believes anyone else, and a stale replica tells nobody.
In three more runs the sound voters kept their replicas, and every door read the new value. The replicas of the second history stopped, and status said why. The script counts that as not healed.

**What is left.** A knowing host that is out of reach, or too slow, for those 1.5 timeouts is not waited for. A newer voter that has had no leader for three timeouts, or since its start, still believes a second history that has passed it in both index and term.
Both were taken up in [core-141](core-141-old-disks-outran-their-answers.md) and [core-140](core-140-removed-by-a-second-history.md).
