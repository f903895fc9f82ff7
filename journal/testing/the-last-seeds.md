# The simulator's rare failures before the release

**Problem.** About one seed in 10,000 missed a limit, and none of those had been traced. Of the four that were on record only 271212425 still failed at f61102df7: any change to the engine makes a seed another run.
So we swept fresh seeds, and traced each failure. None lost a write or gave a wrong answer.

## 40,834 seeds from 280000000, at f61102df7: six fail

| seed | what happened | cause | fix |
|---|---|---|---|
| 271212425, 280023819, and by its description 270114708 | A lone write was refused as overload after its group had healed. | A leader in a transfer refused every forwarded write if its shard had refused any in the last five election timeouts. | The rule is deleted. It was to keep writes from ending in doubt when a host drains under overload, but 128 such drains in simulated time leave none in doubt, with it or without. |
| 280019310 | A group paused for 2.3 timeouts under a leader that was restoring. | After a transfer the former leader kept its permit until its own state machine had caught up, or for a timeout. So a host with a stuck state machine gave away one busy group for each permit and timeout. | It gives the permit back once it follows. |
| 280037869 | A replica answered a read after its disk had turned out to be old. | The read had been confirmed and handed to a slow job before that, so its answer was linearizable. Making a replica stale ended every request but those of a running job. | It ends that job's reads too. |
| 280000536 | No leader. | A trusted disk waited for its keepers, and also lacked a committed entry. Status named only the second wait, whose remedy did not help. | Status names both. |
| 280035829, 280038985 | No leader. | Under `TrustDisk` a replica waited for two hosts on empty folders, and status asked for a vouching. The simulated operator vouched only for unproven replicas. | **None.** The operator was made to vouch for these too, but the second reader found that check looser, so it was undone. The seeds are an expected failure. |

## The two other seeds on record, at their own commits

| seed, commit | cause | fix |
|---|---|---|
| 270116452, bb21c80e2 | A replica that was to be set aside took one more entry in the same round, so the observer no longer saw the cause. | It had been mended since, for seed 271113420. |
| 271202790, 648ecb60 | A busy group that had won its election kept the host's only permit for a timeout, since it never had applied all that was committed. The next group waited for that. | It had been mended since, by `TookOver`. With that alone, from the moment of the election, the seed passes. |

## After those fixes: 39,674 seeds from 281000000, and 37,267 from 282000000: four fail

| seed | what happened | cause | fix |
|---|---|---|---|
| 282003403 | A store stopped on a full disk. | It had started with no room for a reserve. The check that queued writes fit left out a pin, which rewrites `STORE`. A real host waits inside the write, but a store that is driven step by step cannot. | A pin counts. |
| 282020858 | A recovery never ended. | It took longer than the operator's call. The operator repeated the call every 0.4 s, and drew a crash of the survivor for each, so it crashed every one of nine attempts. | The operator's: it waits while the recovery goes on. |
| 282007699 | No leader. | A restored disk had voted and caught up, so the simulator took it for healed, and restored two more of five. Late news then made the first stale. That is [core-154](../bugs/core/core-154-a-vote-that-was-not-needed.md). | **None.** |
| 282036620 | A group stopped when its leader could not send. | Under `TrustDisk` a follower still waited for two keepers on stores that were not accepted, though it had long caught up. | **None.** To end that wait on catching up would let a deposed leader end it too. It is a known issue. |

## After those: 39,023 seeds from 283000000: one fails

| seed | what happened | cause | fix |
|---|---|---|---|
| 283012812 | A group paused for 2.4 timeouts under a stalled disk. | The leader had just begun a transfer that needed a better connected successor, and found none. Its disk then stalled, for no longer than it had before, so it would have given way to an equal. But only a leader that had to go at any price could ease the terms of a transfer, so it waited two timeouts for that one to fail. | A leader that lags eases them too. |

## At 97bb5015e: 36,425 seeds from 284000000: two fail

| seed | what happened | cause | fix |
|---|---|---|---|
| 284008556 | No leader while one host stayed down. | A vouched learner had been shown the dead host's newer log, and refused a candidate whose log had promoted it. A voter's status names that wait and its remedy, but a learner's was empty. | A learner's status names it too. |
| 284011002 | A group paused for four timeouts under a leader that could receive no large packet. | One follower found the path failing, and needed the other's vote. The other's connection was replaced just as the leader found it failing, and neither of the next verdicts came for three timeouts. Why they did not is not traced. | **None.** |

**In all,** 13 of 193,000 seeds failed, for twelve causes. Eight seeds' causes are mended and five are not. The sweeps after the first had the looser operator. Since nearly every failure had a cause of its own, expect a few more in any 200,000.

## The release's sweep, at 446d9a8c8: ten of 200,000 fail

Ten of 180,000 seeds from 293000000 failed, and none of 20,000 anchored seeds from 294000000. None lost a write or gave a wrong answer. The code was frozen, so all ten still fail.

| seed | what happened | cause | known? |
|---|---|---|---|
| 293013847, 293033612, 293054319, 293074026, 293116565, 293161500, 293161713, 293172255 | No leader. In the first and the last, one host stayed down. | Under `TrustDisk`, rebooted replicas waited for two or three hosts that were down or not accepted. Status named the wait and its remedies. In a scratch build whose operator vouches when status asks, all eight pass. | Yes: the wait under `TrustDisk`, as in 280035829. |
| 293094112 | No leader, with two of three replicas stale. | Host 2's disk was restored. It voted while unproven, in an election that did not need its vote, and caught up. The simulator took it for healed, and restored host 3's disk. Late news then made host 2 stale too. | Yes: [core-154](../bugs/core/core-154-a-vote-that-was-not-needed.md). |
| 293105828 | After a forced recovery, a new write was refused with `ErrTooOld`. | The refusal was right, and the observer wrong. This seed's session table holds three clients. Two clients had committed writes, and the recovery kept uncommitted writes of two more, so the table evicted the one that wrote at index 4. A fifth client then came with an `After` of 0. `mayHaveForgotten` counts only commands that were committed, three here, and so took an eviction for impossible. | New, and a fault of the simulator. It should also count the entries that a recovery keeps. |
