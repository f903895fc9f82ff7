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
| 280035829, 280038985 | No leader. | Under `TrustDisk` a replica waited for two hosts on empty folders, and status asked for a vouching. The simulated operator vouched only for unproven replicas. | The operator's: see [the changed checks](changed-checks-outages.md). |
