# Checks that changed with permits and sleep

| test | change | why | what holds the rule now |
|---|---|---|---|
| `TestOnlyTheLeaderOfARecoveredGroupHasAReplicaSetAside` | It leaves out the new types Pulse and PulseReply, as it does Found and FoundReply. | A pulse goes from shard to shard, and reaches no replica. | The test, for every type that reaches one, Sleep and Wake included. |
| The simulator's sweep | Each seed also draws the limits `Permits` and `SweepReplicas`, and a quarter found their groups at the highest level, most of those with 10 or 50 times fewer requests. That reshuffles what each seed does. | Faults must find groups asleep, and lines of replicas that wait. | The same checks and required situations, and two more of each. |
| `TestAHostsCostDoesNotGrowWithTheFleet` | It compares the two fleets' messages at rest before the commit, where it did so after it, and counts them for three seconds, not one. After the commit, it now demands that every group sleeps, and that a host sends no more than before. | A sleeping host pays for each peer, and no longer for each group. In a small fleet its groups share peers, so the small fleet gains more, and the ratio rises although both costs fall. The test first failed with 39 and 69 messages a second. That was also a real fault, since pulses cost twice the heartbeats of a lone group. That was mended first. | The same ratio for heartbeats, and those as the bound for pulses in each fleet. |
