# slow-1: a starved leader was worse than a frozen one

**Found by** a tester of the limits (`limits/3`), and by the runs on rented machines.

**How it showed.** A host that ran for 2 ms of every 102 kept its groups for seconds. The p99.9 of writes was 3.6 to 7.7 s, where a frozen host costs under 0.2 s. Machines that lost a third of their time paused their groups too.

**The cause.** There were three.
- The comparison of costs takes a leader's lateness to move with the leadership, scaled by the hosts' speeds. Stopped time was in no speed, and a third of stolen time made a host only 1.5 times as slow, where 2 is needed. The comparison also wants ten late beats in a row, and a hypervisor takes its share in stretches.
- A transfer takes three round trips, and each waited behind the starved host's backlog. It took up to 1.5 s.
- A client left a call with a deposed host as long as that host was still answering older calls.

**The fix.** A host that has lost a quarter of the last two timeouts is `stalled` for ten, and passes its groups to fit hosts (`internal/leadership/lost_time.go`). If a transfer takes a fifth of a timeout, it resigns in its successor's favour. Clients move a late call once any answer names another leader.

| what could count as lost | verdict |
|---|---|
| Lateness that the process's own work does not explain | Not built. Overloaded hosts that share cores would take turns at being starved. |
| **Steal time, and lateness that neither work nor waits for a processor explain** | Chosen. A greedy neighbour is still left to the comparison of costs. |

| on two busy cores | p99.9 of writes, by round |
|---|---|
| before | 5.9, 4.0, 3.6 s |
| with the lost time alone | 3.1, 0.8, 2.1 s |
| and the client's move | 2.4, 1.3 s |
| and the resignation | 1.6, 1.3, 1.7, 1.3 s |

**What is left.** All runs were on cores that other programs kept busy, and the threads' waits then explain about half of each stop. Of 24 rounds with all three changes, five had a p99.9 of 2.1 to 2.7 s, so the script failed in three of its four complete runs. It was not run on idle cores.
A rest of ten timeouts between readings on a crowded core gave up to 8.5 s, and was shortened.

**A wrong guess.** We took a stop to show as lateness. It does only if a timer falls due meanwhile, and stops of 100 ms fell into step with the beat. So after a stall the event loop now runs on every fast tick for three beats.

**The cost.** One `getrusage` for each beat of a shard. A host that stalls reads its threads' statistics about three times a second. With fifty hosts to a core that took 6% of the processors, so a host whose threads wait sixteen times as long as they run now rests for a timeout between readings.

**The tests.** `TestALeaderThatIsStoppedAgainAndAgainGivesWayOnce` in the simulator, `TestAHostIsStarvedOnlyByTimeThatItsLoadDoesNotExplain`, and a case of `TestACallStaysWithALeaderThatIsOnlySlow`. Steal time was given by the tests only, and not by a hypervisor.
