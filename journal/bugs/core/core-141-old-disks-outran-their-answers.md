# core-141: old disks elected a leader if the hosts that knew better were slow or late

**Who found it.** The test of [core-130](core-130-old-disks-asked-nobody.md) read an old value in 5 of 80 runs on a very busy machine. A second reader judged its move to the fake clock to be looser.

**How it showed.** A group grew from three voters to six. The first three were put back to earlier disks, and started before the others. After 1.5 election timeouts they served, and read 0 after five acknowledged writes.

**The cause.** A start asked every known host, but only a timer kept its replicas from voting meanwhile.

**The fix.** An unproven replica gives no pre-vote, to itself or another, while two or more known hosts have not answered (`raft.Unanswered`). Once at most one is left, it listens for 1.5 timeouts more.
That replaces the rule about the first message of any peer. A retired host needs to give no answer. Status names the silent hosts, and the vouching that does without them.

| hosts that may stay silent | `growth.pml`, six hosts | the tests | a blackout needs an operator if |
|---|---|---|---|
| any, after the timer | loses a write in all three of its open cases | the new test reads 0 | a member is dead |
| two | still loses one if a removed voter returns | not run | or three other hosts are |
| **one** | holds if a removed voter returns; still loses one with a demoted voter, or an erased learner | all pass unchanged | or two other hosts are |
| none | also holds in those two cases | `TestOldDisksThatHaveOnlyElectedEachOtherAreMadeStaleByLateNews` fails, since it has three serve while a fourth is away | or any host is |

The last was built and run too: it is `len(u) > 0` in `TooMany`. It was not kept. One machine that does not return is the ordinary end of a blackout, and would stop every group, against the promise that a group then serves with all of its voters.
The way on is a vouching for every disk, which believes an old one just the same. This is a choice between promises, and no proof that the rest cannot be closed.

To wait only where every voter has rebooted would miss two old disks beside a voter that was removed while its process was down.

**The tests.** `TestOldDisksWaitForTheHostsThatKnowBetterHoweverLateThoseStart` fails without the fix (the planted bug `runs-answers-not-awaited`). `TestOldDisksAskTheHostsThatTheirLogsDoNotName` is on both clocks again.
Both passed 20 of 20 runs that shared one core, on the real clock and under the race detector. On real processes, `TestAfterABlackoutAFleetWaitsForTwoSilentSparesUntilTheCommandThatStatusNamesIsRun` shows the wait and the way on.
On six real hosts, with the three that knew better down, f6815574 read the old value. This build waited, and status named the three. With two hosts retired and one dead, a blackout needed no command.
The simulator's hosts now ask at a start, which showed 282 disks to be old in 2,000 seeds.

**The cost.** Take a fleet of 600 in which two machines are always down, and not retired.
- One reboot needs no operator, since its groups have proven majorities (`TestOneRebootNeedsNoOperatorThoughTwoOtherHostsAreDead`). That host dials the two once in each election timeout, until one answers.
- A group that is left without a proven majority, as by a blackout or by two reboots at once among three voters, waits for a vouching. It used to go on once all of its voters were back.
- An operator who vouches falsely now does so before the old disks have elected each other, so late news no longer stops them. The newer replicas are then [set aside](core-140-removed-by-a-second-history.md).
- Hosts with anchors or `TrustDisk` pay nothing.

**Attack.** An independent test on real processes found two gaps.
- The handshake of an empty store at first counted as an answer. Three hosts that knew better started before their volumes were mounted, and three old disks of seven served. Such a host now counts as silent
  (`TestOldDisksWaitThoughTheHostsThatKnowBetterRunWithoutTheirVolumes`), so two empty spares cost a vouching too. A replica's own empty learners are left to its roll call, since a group must heal beside those.
- Status did not name a waiting group that the directory does not list (`TestStatusNamesAnUnlistedGroupThatWaitsForSilentHosts`). It still gives the whole command only for listed ones.

**What is left.** A host without its volume still answered once it had joined the cluster, until [core-150](core-150-an-unaccepted-store-answered.md).
The loss stands if only one of the hosts that an old disk knows has heard its newer disk, and that one is silent (`TestOldDisksLoseNoWriteThoughTheOnlyHostThatKnowsBetterIsSilent`). Hosts that joined the cluster after the copy are not known to it.
A trusted disk, and a sole voter that has its mark, still wait for only two timeouts.
