# losses-5: the archive followed a fleet whose disks were all put back

**Who found it.** A developer, by reading what the archiver does after `record/11`.

**How it showed.** All hosts rebooted on snapshots, and served the old values. The archiver took the shorter log for a gap, stored new snapshots, and said nothing. The newest cut, and a standby's folder, then lacked the acknowledged writes too.

**The cause.** A log that was behind the archive was treated like one that had been compacted past it.

**The fix.** Such a log proves a loss: the archived entry was committed, and the log was chosen because it has all that is committed. A host now also says when it has another entry in that place, since a busy group soon passes the archived index. The archiver stores no cut, and fences the fleet until an operator restores, or lifts the fence.

| option | verdict |
|---|---|
| Only stop the archiver | The fleet goes on with wrong answers, and the two histories drift apart. |
| After a blackout, hosts wait for the archiver | A blackout must end by itself, and a stalled archive must stop no write. |
| Fence whenever the archive is ahead | A drill on copies of the machines, whose archiver writes to the same place, would stop the live fleet. So most of the group's hosts must have started since the cut. |

A first version compared the hosts' ages with the archive's very last cut, and missed the loss in two runs of six: that cut had been taken before their election, and only repeated the old positions. It now takes the last cut of one instant.

**What is left.** The fleet serves until the archiver's next attempt. Hosts of 0.1.0 do not say when they started, so where they are most of the group the archiver only refuses the cut, and says why. Nor do they tell another entry from a gap. A group that has since compacted that place, or has an entry of the same term there, is not noticed.

**The cost.** An operator who puts all disks back on purpose must run `afloat fence --undo`.

**The tests.** `fleet/archive_went_back_test.go`, and the script `restore/14`.

## No false alarm

A false alarm would stop a sound fleet. The verdict rests on two things, and on no clock or commit index of the moment. The archived entry was committed and stored on a replica before its cut was written. And the log that lacks it could win an election among proven voters, or has a later entry that is committed. A group without such a log is only left behind. The hosts' ages and the clock can only prevent a fence.

`restore/16` tries it on three real hosts with eight groups, eight writers, and a cut every 200 ms. A power cut there shuts each host's own ext4 down without a flush, so unsynced writes are lost. Each part ran once, and the archiver never said that writes were lacking.

| part | what it did |
|---|---|
| `blackouts`, with `ROUNDS=8` | 56 power cuts in 237,000 writes: plain; with a frozen voter; with a dead one, and a vouching; with hosts that return one by one; twice within 1.5 s, while groups have no leader or a new one; and with a new archiver |
| `old_hosts` | 21 such cuts, with three, two and one host of the real 0.1.0 |
| `clocks` | 21 such cuts, while archivers took turns whose package `time` was 5 h ahead, 5 h behind and right |
| `recovery` | two rolling restarts; a forced recovery of every group from a survivor that lacked archived writes; a restore and a promotion, whose archivers were then pointed at the same place, and refused it |
| `rollout` | forward, back, forward, commit and restart |

An operator's wrong vouching, or `TrustDisk` on an old disk, does set it off. Writes are lost then.

All parts passed again, with another seed, after the change to the last cut of one instant. `restore/14` then caught the loss in 18 runs of 18. With only hosts of 0.1.0 it was missed in three of three, since their logs had passed the archived index.
