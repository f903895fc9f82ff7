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

**What is left.** The fleet serves until the archiver's next attempt. Hosts of 0.1.0 cannot be fenced, and do not tell another entry from a gap. A group that has since compacted that place, or has an entry of the same term there, is not noticed.

**The cost.** An operator who puts all disks back on purpose must run `afloat fence --undo`.

**The tests.** `fleet/archive_went_back_test.go`, and the script `restore/14`.
