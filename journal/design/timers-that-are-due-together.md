# Timers that are due together: why the cure needs a protocol level

A backlog of due timers [holds up its group](../bugs/kit/limits-4-timers-stop-their-group.md) for a time that grows with the backlog. What a replica computes from an entry is frozen at today's levels. But what is proposed, when, in what packs and with what time stamp is free. The question was whether that freedom can make the wait of small payments independent of the backlog.

It cannot. This entry has the argument, and the design for the next level, which is not built.

## The frozen rule

Before every command that runs, a replica fires the 256 earliest timers that are due by the group's time. It does the same for each tick, delivery and step of a migration. The group's time never goes back.

So take N timers with one deadline. Before the group's time reaches it, none can fire. Afterwards all are due for good, and every command fires 256 until none is left.
`TestNeitherPacksNorTimeStampsChangeWhichTimersPrecedeACommand` counts that for three sizes of packs and four time stamps. It passes on 0.1.0 too.

## The bound

Let a timer take c seconds, and let commands come at r a second. The backlog lasts for at least Nc seconds, and at most N/256 commands are answered meanwhile. The next one has arrived by N/256r. So whatever is proposed, some command waits for

    N (c - 1/256r)

or is refused. That grows with N as soon as r is above 1/256c.

`stress/2` has 800,000 holds in four groups of three replicas, and 500 transfers a second for each group. It ran on four cores of a very busy machine, and its hosts were profiled for 22 s around the pause:

| | CPU seconds of all three hosts |
|---|---|
| all | 51.7 |
| firing 2.4 million timers | 11.5, of which 11.25 in packs |
| of that, the application's handler, with its reads and writes | 6.4 |
| of that, finding the timers that are due | 2.3 |
| Pebble's compactions | 7.7 |

So c is 4.8 µs, and each command carries 1.2 ms of timers. A group can answer about 800 commands a second during a backlog if each replica has a core to itself. Here a replica had a third of a core at most, and the slowest transfer took 6.7 s, and 7.1 s in a run without the profiler.
The script's verdict therefore depends on the machine. Its timers need one CPU second in each replica, so it may pass on many idle cores with the bug still there. That was not run. `TestTheTimersThatAPackWaitsForDoNotGrowWithTheirBacklog` shows the bug by a count.

## What a proposer could try

None of these was built. The first rests on the test above, the second on the profile, and the others on argument.

| idea | why it fails |
|---|---|
| Smaller packs, or none, during a backlog | The timers belong to the command, not to the pack. An entry then does bounded work, but the same commands wait in the client or the log. |
| Pace the ticks, or stop them | All that is not a pack fired 2% of the timers, by CPU time. |
| Fire the backlog with ticks first, and hold commands back | They wait for all of Nc. |
| Refuse the commands beyond 1/256c | `Do` retries until its context ends, so the caller waits as long, or loses the payment for as long. |
| Hold the group's time back, and let ticks advance it by 256 deadlines at a time | No time lies between equal deadlines, as at the end of a day. See below for distinct ones. |
| Answer a command first, and run its 256 timers later | A timer's handler may send a message to any key of the group, which arrives at once. Only running it shows whether the command's answer depends on it. |
| Freeze the slots that have the timers, as a move does | Their timers do not fire, but their commands are refused. The timers are spread over all slots. |
| Round deadlines apart in `Timer.Set` | That changes the rows that a replica stores. |
| Make a timer cheaper | It changes only the slope. Over half of c is the handler and its rows. |

Holding the time back is the tempting one. The script's deadlines are spread over a second, so it might have passed the script. But `Tx.Now` would trail the agreed time by as long as the backlog lasts. The payments example would then capture holds that have lapsed, and a hold placed meanwhile would lapse too soon by every clock. That trades a wait for wrong answers.
It would not hold either. A delivery raises the receiver's time to the sender's, and a host of 0.1.0 stamps each command with the present. One such entry makes the whole backlog due.

## The design for the next level

The first sketch was 256 timers for each entry. That is not enough. Many clients that each send single commands make as many entries as commands, and the bound above holds again. What a command carries must be of the order of its own cost:

1. `statemachine.Command` tells the group's protocol level at its index, as it tells the application level. Rehearsals, replays, `machinetest` and the sandbox must carry it too. No entry or stored format of the kit changes, so older clients gain as well.
2. From the new level on, a command, a delivery or a step of a migration fires at most four timers, which is about 20 µs. So a few due timers still precede a command.
3. A tick fires 256, as today. The alarm already writes one at a time, and goes on while any timer is due. So a command waits for one tick at most. A backlog drains by 256 timers for each commit, which is 50,000 a second if a commit takes 5 ms.
4. A host paces the ticks of all its groups together, as it does the steps of migrations, so that many backlogs do not take all of its cores. That needs no level.

Timers still fire once, earliest first, and never before their deadline. More commands will run while a timer is overdue, which the guide allows today.
One thing is lost. Today commands cannot set timers faster than they fire, unless each sets over 256. At the new level a command should fire one more for each timer that it has set.

Until the level is committed, all builds follow the frozen rule, so a fleet with hosts of 0.1.0 can roll back.
