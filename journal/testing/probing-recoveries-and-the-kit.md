# Probing forced recoveries, the kit and read-only replicas

A second tester took up what [the first](probing-moves-restores-and-the-adapter.md) had left, at 3f91b733. That tester also wrote the fixes, so nobody else has attacked those.

## What broke

| attempt | what happened | now |
|---|---|---|
| On six real hosts, recover a giver from a replica that missed the move. | Slots 4096 to 8191 had two groups. A linearizable read of the giver gave 1 for a key that was 2. | Fixed in 9022a057, with `TestEachSlotHasOneGroupAfterARecoveryFromBeforeAMove`. |
| The same for the taker. | The slots had no group, and a write got `MOVED` for the minute that it was tried. | The same. The slots serve again, without the keys that came in the lost entries. |
| Lose three hosts of five while a faulty canary is on probation. | Of two equal logs the recovery kept the lower id's, the canary's. The counter was 4, and should have been 2. | Fixed, with `TestARecoveryPrefersATrustedReplicaAndSaysIfItKeepsOneOnProbation`. A canary with the only or the longest log is still kept, and the plan says so. |

## The fix for moves

The recovery's snapshot puts the group in doubt, and its mover asks every other group (`kit/move/recovery.go`). Two other designs were only thought through. A mending command would leave old values on offer until it ran. A check in `group recover` would miss the library's callers.

The price is that a recovered group waits for all others. The reference service is spared that until it has grown. A first version went by the hosts' gossip of moves, which had not reached the survivor in time. So that service now moves no slot before the directory has an added group.

A random test in the sandbox then made eight moves among three groups, and took groups back between any two entries.

| recoveries | runs | failed |
|---|---|---|
| drawn at one entry in 24 | 1,200 | 0 |
| at one in 5 to 16 | 4,000 | 7. Two causes were fixed: a giver took back slots that it knew to have moved on, and a settle left a frozen move standing. In one, a late `open` left a taker busy. |
| the same, after those fixes | 8,000 | 3: two slots with two groups, and one with none |

By their logs, a whole further recovery fell between one mover's survey and its `settle` entry, though they were not traced entry by entry. A recovery takes no time in the sandbox. On real hosts the mover would have to stall while a serving group is lost and recovered. The random test is not kept, since its schedule does not repeat.

A second reader then made two groups serve one slot on purpose (`TestARecoveryWhileAnotherGroupSettlesLeavesTheSlotOneGroup`). A group in doubt now records what it has learned, and surveys again before it settles.
8,000 more random runs had no slot with two groups. **One had a slot with none, and that is open.** The giver can settle on a move that the taker's record is about to contradict, or the reverse; it was not traced further.

## What held

These ran as real hosts in one process, once or twice each. The last ran on the fake clock.

| part | attempts |
|---|---|
| Splits in the kit | In mid-copy, the mover's own replica was set aside and refilled from a peer's snapshot, seven times. Once its database's disk filled. About 2,000 commands a run each set a timer, and earlier ids were sent again. Each command and timer ran once, all messages arrived in order, and no row was lost. |
| Recovery in the kit | A giver and a taker were each recovered from before a move, and restarted. The slot had one group, and later messages arrived once. |
| A read-only replica | Through a self-repair, the dead voter's return, a rollout and its way back, none of 2,469 reads and peeks with a minimum index was old. |

Nothing was tried on partitions, a full outbox, the kit's restore from a live backup, or minimum indexes across a move or a restore, beyond the tests that exist. Nor was a feed whose giver was recovered.
