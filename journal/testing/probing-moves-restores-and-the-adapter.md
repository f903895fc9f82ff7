# Probing moves, restores, self-repair, the anchor and the adapter

A tester who wrote none of the code after 6abb6796 tried to make it lose data or answer wrongly, at a3c1657c and 4393d63c. Two attempts succeeded, and both bugs are fixed.
All ran on real processes on loopback, once each, on an overloaded machine. The exception is the adapter's forced recovery, which ran in one process. A reboot was a kill and an emptied runtime folder.

## What broke

| attempt | what happened | now |
|---|---|---|
| Cut off `afloat restore`, and restart every host on f88932a2. | That build dropped the field `Restoring`, and founded every group empty. All keys read as absent, and a second restore said that it was done already. With one such host of three, the restore could not finish. | Fixed in 39d0c538, with `TestHostsThatRestartOnTheBaselineDuringARestoreFoundNoGroup`. The mark is now in fields that every build keeps. Such a host still routes clients to the groups that are back. |
| In the adapter, with `NoSnapshotRestoreOnStart`, recover a lagging survivor and add a former leader again. | The newest snapshot in that server's snapshot store was of the history that had been given up, and was taken for a prefix of the log. Its FSM kept the lost writes, and skipped acknowledged ones. | Fixed in 4393d63c, with `TestAnFSMThatRecoversByItselfGivesUpAHistoryThatARecoveryHasReplaced`. Comparing terms would not do, since both histories may use the same ones. |
| Run the Go client of f88932a2 through the grows and faults below. | No answer was wrong, but 1,609 of 70,852 writes failed, because their `After` was ahead of their group. That client gives a key's first group's index to the taker, and the first group's can be the higher. No fault is needed: `--split 1` twice and then `--groups 4` shows it. | A group that has moved slots now raises its base past such an `After`. Both runs then passed, with no failed write in either client. The first guess, that error replies spread the taker's index, was not the cure: without that index both clients failed. |

## What held

Each writer sent pipelines of `INCR`, `MSET` and `DEL` of several keys under `ONCE`, with reads behind them, to any host's door. It knew every answer beforehand, and sent each pipeline again with the next one for that slot.

| part | attempts |
|---|---|
| Moves | Six hosts grew from 2 groups to 16 in 14 steps, some with two commands at once. In each, some hosts were killed, frozen or rebooted, and the command was run again. The writers' 127,552 answers and those of both Go clients were right, and every group's checksums agreed. Today's client had 15 of 71,373 writes end as unknown, the first after `TOOOLD`. Later, three hosts with 120 MB grew from 1 group to 8, with 17 kills and freezes aimed at the running commands. The writers' 69,792 answers were right. |
| Backups | A backup just after a grow was cut off was restored, and grown further. It had every key, and 300 retried request ids ran once. |
| Restores | A restore that was cut off finished after a host had restarted on today's v1. After a reboot of all hosts, or a lost store, it served nothing, and asked for a vouching or an acceptance. One finished with `--repair-after 200ms`. |
| Two clusters | An old host that knew of later moves returned beside a fleet that was restored at the old addresses. A drill's host took a dead live host's address, once empty and once restored, and both fleets grew. Neither changed the other's answers. |
| Self-repair | Two hosts swapped addresses. A dead host returned as its repair began, while the healer was killed beside a `rebalance`. Another time it returned after the repair, on an old disk. A repair in an open rollout was followed by `rollout back` to the real v1 of f88932a2. |
| Two processes with one id | A copy of a frozen host ran at other addresses, and the original woke. No answer was wrong. But both ran on, and once the writers got fewer than 3,000 answers in 30 s. The cause was not traced. |
| The anchor | Each of etcd's three members in turn was frozen during a stop, and killed during the start after a reboot. A bare majority served. Copies of a store from a stop in good order, and from before and after an offline `store rollback`, formed no quorum with a lagging voter. The last of those tries had `--trust-disk`. |
| Imports | An import of 30 MB from raft-boltdb was killed three times at random, in each of 14 rounds. One server then lost its new folder, with `Import` still set. Each round went on from the last payment. |

A host that had changed its address was out of reach after the way back to f88932a2, as [the manual](../../docs/operating/rollout.md) says.

## Only read

A mover could scan its own replica before that had applied the claim, and so miss rows of slots that the group had just taken. That was never seen in a run. The mover now waits for the claim.
The tombstones' deletion at a start, minimum indexes, and the kit's timers, messages and feeds across a move showed no fault.
Nothing was tried on read-only replicas, full disks, partitions, a snapshot that is installed on a giver's leader, a forced recovery of a giver or a taker, an application that uses its groups during a restore, or a kill during the adapter's `Restore`.
