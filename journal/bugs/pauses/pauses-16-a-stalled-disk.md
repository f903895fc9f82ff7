# pauses-16: a stalled disk beside a returning follower paused a group for 2.03 timeouts (open)

**How it showed.** The simulator's seed 123000093 at 171ec37, one of 25,000: "group 1 completed no write for 4.067s", with an election timeout of 2 s. Two timeouts are allowed.

**The cause.** Two of the three voters were impaired: the leader's disk had stalled, and the follower that returned needed a snapshot. Nothing could be committed until that had arrived, and the seed had drawn chunks of 64 bytes.

| took | what |
|---|---|
| 1.11 s | The leader found that it lagged. The follower's pull from it got nothing, since its disk was stalled. |
| 0.17 s | It handed over, and the follower began to pull from the new leader. |
| 2.69 s | 35 chunks came one after the other, each after a round trip and a read, and the snapshot was stored. |
| 0.09 s | The follower caught up, and the writes were committed. |

No step waited for a timer but the first, and none was done twice.

**No fix was tried.** To ask for several chunks at once would shorten this run. But the pause grows with the snapshot however that is sent, so no engine could keep the bound for all sizes. The limit has not been changed.

**The test.** `TestAStalledDiskBesideAReturningFollowerCostsOneElection` failed at 4e5f285d, with pauses of 3 to 4 s. It passes unchanged since 259e59f9 was taken up, and is an ordinary test. Which change did that was not traced. A larger snapshot still pauses the group for longer.
