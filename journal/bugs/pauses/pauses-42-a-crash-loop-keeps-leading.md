# pauses-42 (known-68): a host in a crash loop kept becoming leader

**Found by** a second reading of the simulator's pinned seeds, and then by running its case on real processes.

**The seed.** In 133226170 with k = 506, at b5266b82, a host in a crash loop won several elections, and its group paused for 3.3 timeouts. The elections were not at fault.
The other two hosts were each connected to a vanished second machine, so only the crashing one could win. That is [pauses-17](pauses-17-a-connection-to-a-vanished-machine.md), whose test has the case. In 3,000 seeds of a crash loop alone, no group had a second election.

**In a fleet** the bug was real, for another reason. Leadership went back to a preferred host after one timeout of health, however often it had failed. So each crash cost its groups an election.

**The fix.** That wait doubles, up to 30 timeouts, each time that a group comes back by a failover within 30 timeouts of its return (`fleet/balance.go`). A planned restart hands over, so it does not count.

On real processes, under checked load, one host of three was frozen for 1.5 s, killed, and left to run for 4 s, twelve times. No answer was wrong.

| | terms | writes |
|---|---|---|
| before | 24, two for each crash | 10,013 |
| after | 11, and none after the sixth crash | 11,055 |
| after; the crashing host runs 93481c62 | 7, and none after the fourth | 11,466 |
| after; another host runs 93481c62 | 24 | 11,242 |

**The test.** `TestAPreferredLeaderThatKeepsCrashingWaitsLongerForItsGroups` failed without the fix.

**The cost.** A host that is mended can wait 30 timeouts for its groups.

**What is left.** Each host that inherits the group learns by itself, so it takes some crashes. One that lives for over 30 timeouts gets its groups each time. The count of failovers is the host's, so another group's can double a wait.
