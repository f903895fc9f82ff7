# Trying to break the kit's fixes

A tester who had written none of the code spent half an hour on the fixes to attempts, events' names, the kit's database, its checksum, probation, lineage, marks and forced recoveries.
The service was a small bank on the kit's public API, run as separate processes with the real `afloat` tool, on three cores. Its faulty build credits 1,000 cents too much for a payment of 13.
The scripts are not in the tree. No existing test was changed.

Three faults showed, all in probation. Two are mended. None showed in the kit's database, commands, feeds or marks.

## What broke

### A founder on probation never founded its group (mended in ff405369)

A split during a soak may choose the canary as the new group's first founder. Under `StrictProbation` it gave nobody the first snapshot, so the split never ended.
After `rollout back` that group could not be compared, so the host stayed on probation for all of its groups. Nothing was lost.
The snapshot at index 1 is now given out. No command has run in it. Choosing another first founder would not do, since a host can go on probation after the group is planned.
`TestAHostOnProbationCanFoundTheGroupThatASplitNeeds` hangs without the fix.

### A canary that fell back while a peer was down answered wrongly (mended in 3433def3)

Host 1 had a wrong balance, and started on the old build while host 2 was down. Its check found two replicas of the old build that differed, and noted that the kind's snapshots vary by chance.
When host 2 was back, that note discounted the true difference in the other group. The host left its probation, and answered and led with 1,017 cents for 17.
The check of an inherited state now neither makes nor heeds that note. `TestTheOldBuildRefillsWhatACanaryHasLeftThoughAPeerWasDownAtFirst` fails in 5 of 5 runs without the fix.

### A canary that loses its store

**This was [mended later](../design/files-that-outlive-their-store.md), in another way.** The canary has a wrong balance. Its store is emptied, the kit's folder stays, and it is started on the old build. In 2 of 2 runs it answered and led with 1,016 cents for 16.
The note of the probation was in the store, and files of the group's own history are kept when a store is lost. Started on the new build, the host went on probation again, and no answer was wrong.

A mend: a host that starts without a directory, has a kind with its own files, and then learns of an open rollout, treats its state as inherited.
It must note that durably, and wait for the replicas that the directory gives it, since it has none at its start. That also changes a restore of the whole fleet in a rollout, so it was not built in the time.

## What held

In these runs 24 clients paid each other, with timers and retries, while slots moved and groups split. Answers, reads, balances, the order of messages and every event were checked against the clients' histories.
The 14 restores were checked in the same way. After nine of them a consumer also had to get each new event, under a new name. No answer was wrong.

| beside that | runs | faults | moves | payments |
|---|---|---|---|---|
| A faulty canary on probation, under kills and freezes. One run ended at the stuck founding. | 2 | 43 | 210 | 18,391 |
| The same, with the canary starting on either build at random, after both fixes | 2 | 52 | 275 | 25,452 |
| A faulty build rolled forward and back. None of its 12 rollouts succeeded, and each went back. | 1 | 26 | 155 | 11,374 |
| A sound build rolled forward and back, on 3 and 5 hosts, once with changes of members. 13 rollouts ended, and none of the others named a difference. Nothing was set aside. | 3 | 53 | 525 | 45,309 |
| Kills, freezes and 7 power cuts of ext4, with each start cut off twice more, a cache of 1 MiB and a scrub every 2 s. Nothing was set aside. | 1 | 27 | 145 | 17,792 |
| Full disks, twice on all three hosts. Hosts stopped or failed to start 14 times. Nothing was set aside. | 1 | 10 | 117 | 11,245 |
| A flipped bit, or a cut or missing file, in the kit's database | 1 | 26 | 200 | 19,590 |
| The store or the kit's folder alone put back from an older copy. The run ended unhealthy, waiting for a `host accept` that the script does not give. | 1 | 16 | 120 | 10,387 |
| Moves of single slots, once with cut links and ids kept for a minute, and once among 32 groups with one clock 200 h ahead | 2 | 35 | 402 | 22,225 |

- **Forced recoveries,** 6 runs. One of five hosts lagged by 4 s under messages and moves, and two others were lost. After `group recover` and `group reopen --all`, every key was served, no message had run twice, and all 576 later ones arrived. Confirmed messages were lost, as a recovery warns.
- **Late attempts,** 2 runs. A frozen leader held ten withdrawals that were refused elsewhere, and ten that succeeded. The accounts then got funds, and slots moved. After a thaw at 40 s or 100 s, with ids kept for a minute, none ran.
- **Backups in a rollout,** 3 runs: with a wrong canary and one old host down, and with one and two wrong hosts that had passed. Each restored the right balances.
- **A wrong canary and one more event,** once each: three quick restarts on the old build, a kill of every host, going back with the canary or a peer down, going on with a peer frozen or to a second host, a lost kit folder on each peer in turn, and `repair --dead`. No host showed the wrong balance.
- **A sound canary with the only whole log,** once. Its groups waited until the other old host was back, as documented. `host end-probation` was not tried.

## A wrong guess

The first runs with a killed canary passed for no good reason. Pebble keeps a few small commits in the process, so the kill took the wrong balance with it, and the old build computed it again.
Both wrong answers showed only once 60 KB of commits followed the faulty payment. The counts above are of such runs.

## Not tried

Thousands of groups, a message's level after a move, a small retention of a feed under faults, kv's session tables (166f2ed3, which was only read), read-only replicas, TLS and the adapter.
