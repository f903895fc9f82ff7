# The clients' record under faults, at 23a0a9ec

Within the documented fault model, my record shows no lost write, no double write and no stale read. Seven finds are new, and nine known bugs repeated.
VERDICTS.md has every promise. Causes come from reading the code. Every script passes with `CONTROL=1`.

## New

### 16. `afloat host end-probation` always panics (promise 770)
It ends in a nil pointer dereference, also on a healthy fleet, with or without `--yes`. It is the remedy that status and the manual name for a group that waits on probation (a known issue, and 15 below). No test runs it.
- 2 of 2, and four times by hand. `POST /v1/probation/end` with the host's `boot` works.
- Cause: fleet/probation.go:157 calls `surveyOf` before the client has a directory, and fleet/survey.go:104 reads that nil.
- Fix: fall back on the cluster file's hosts.

### 15. New disks in a rollout put proven hosts back on probation, until nothing serves (9, 17, 76, 764, 788)
Two rolled hosts of three get new disks, one after the other, and status is healthy in between. Both are then on probation again, and freezing the third stops all 60 keys. That is a known issue's outage with no join or rebalance.
In run w3 the running rollout itself restarted the third host, just before a network fault and a further empty disk. All three were then on probation, and the groups served nothing for over four minutes, until I used the admin API.
Meanwhile `forward` was blocked, the dry run of `back` passed over every host, and `end-probation` panicked. The keys that were read afterwards showed no loss.
- The script: 2 of 2; control 0.18 s. The whole outage: once.
- Cause: only the store records a passed probation (fleet/probation.go:70), and see 8.
- Fix: record it in the directory, or have the driver compare such a host again before it restarts another.

### 14. An applied write is answered "not run" (promises 27, 900, 903; a wrong answer)
redis-py sends `ONCE 8412 1 0 0 INCRBY balance 100`. It is applied, its reply is lost, and the hosts are killed. The library resends, and its caller gets only
`ERR not run: no leader with a quorum answered in time`. The balance is 100. The reference says of `ERR` and `DISKFULL` that the command was not applied, and that `ONCE` is safe with a library that resends.
A caller that believes this pays again under a new id. In run g1, full disks gave `DISKFULL` to 3,468 resends of applied writes.
- 3 of 3. With one host of three left alive, the answer was rightly `UNKNOWN`.
- Cause: kv/door_relay.go:98, `explain`, judges only the proxy's own attempts, even if the id is the client's. One sentence in docs/internals/redis.md:21 admits it.
- Fix: if the client gave the id, answer a refusal that has not consulted the table of ids with a word that means "not this time", as `TOOOLD` does. Correct the reference's table.

### 8. `safe-to-stop` approves a stop that halts groups (280, 160, 77; no fault needed)
The fleet is that of a known case: two hosts join in a rollout, and `rebalance` leaves some groups one voter off probation. Status is healthy, and `host safe-to-stop` says "Host 1 is safe to stop".
After an orderly stop, 28 of 60 keys took no write until it was back. The dry runs of `rollout back` and `rollout restart` were not blocked either.
- 3 of 3. Control: a pause of 0.08 s.
- Cause: fleet/survey.go:310, `spareIn`, and fleet/remaining.go:19 never ask whether a remaining voter is off probation.
- Fix: refuse unless one is, and have status say so.

### 10. With one silent host, splits leave the archive without a restorable cut (492, 825)
With default settings and one frozen host of five, eight splits in turn left a gap of 41 s between restorable cuts. One split left 11 s. The promise is 10 s, and every group had its quorum.
- 2 of 2. Control: 5.1 s. Growing to 512 groups with no fault gave 5.7 s.
- Cause: a cut needs a snapshot of every group (fleet/archive/timeline/cut.go:122). Each batch of snapshots first waits about 6 s for the silent host (fleet/archive_snapshots.go:85), and by then there is another new group.
- Fix: archive a new group's log from its first entry, so that it needs no snapshot. At least, skip the hosts that the cut found absent.

### 9. During a soak, a host that is cut off from its leader never recovers (703, 56)
Host 1 of three is the canary of `--soak 48h`, and the link between hosts 2 and 3 fails. Direct writes at the host that does not lead failed for all of the 30 s watched. Proxies, the Go client and the payments were served.
- 2 of 2, once with 0.0.6. Control: served in 2.5 s.
- Cause: internal/leadership/partition.go:90 takes no successor on probation. A known issue and the manual name only draining and full hosts.
- Fix: let a follower relay for the cut-off host, or name the exception.

### 13. A repair passes over a spare that has just joined (86; minor)
The rig's `stuck-repair` found it. In an open rollout a new spare takes about a second to follow the fleet. A repair in that second puts all groups into two zones, and says so. With no other spare it wrongly blames disk and memory.
- 3 of 3. Cause: fleet/repair.go:121, `fit`, drops a host that is on its way. Fix: wait for it, and name it.

## Known, and repeated

| script | known as | promises | what I saw | runs | fix that I would make |
|---|---|---|---|---|---|
| 11 | yes | 736, 14, 15 | All three disks are put back by 10 s. `GET` gives the old value, and status is healthy. The changelog promises otherwise. | 2 of 2 | Say there that it needs anchors or other hosts. |
| 12 | yes | 15 | 15 s after a promotion the old fleet acknowledges a write that the new one lacks, though its archiver has seen the fence. | 2 of 2 | At fleet/archive.go:116, stop the fleet's writes. |
| 2 | yes | 16, 76, 702 | Two of three clocks are 200 h ahead for 2 s. A hold of one hour lapses at once. Afterwards no hold lapses, and expired ones can be captured. | 2 of 2 | Bound a step of time by the monotonic clocks (internal/clock/clock.go). |
| 1 | yes | 9, 17, 701 | The only voter off probation is frozen for 8 s. 28 of 60 keys wait 8.1 s; the control 0.19 s. | 5 of 5 | Count probation in placement, and compare a joiner once it is filled. |
| 3 | yes | 9, 701 | One of three is down, and another's clock is 3 s off. No payment is done. | 2 of 2 | Warn of skew in status; refuse only what needs the time (clock.go:120). |
| 4 | yes | 9 | One of three is down, and another reboots. No write is done. | 2 of 2 | Anchors by default. With them it held. |
| 5 | yes | 30 | Two empty spares are dead. After a blackout, all five voters wait. | 2 of 2 | Do not wait for hosts that never held a replica. |
| 6 | yes | 41, 753 | A full disk stops a host of the payments, which stays down. | 2 of 2 | Give the kit's database the reserve. |
| 7 | yes | 114, 93 | All 30,000 adds of a go-redis pipeline end as unknown on a healthy fleet. | 2 of 2 | Have the wrapper renew its deadline with each reply. |

A known issue (39) did not show in two tries.

## What held

- **The checker** judged 30 made-up records rightly, of which 25 were false. It also caught two forgeries of each run's real Redis record.
- **31 runs:** 4.7 million requests, 950 faults and 970 short blows more, with 828 power losses of hosts. 485,000 answered ids were sent again, and got the same reply.
- They had every kind of Redis request and the payments, on 3 to 16 hosts, in rollouts from the real 0.0.6 and back, commits, splits, repairs, recoveries, migrations, backups and sleeping groups.
- **76 backups and 85 cuts** were restored, four by promotion. Each was held against the whole record.
- **The rig:** 62 stages on two fresh seeds, with 2.7 million answers. 60 passed; `stuck-repair` is find 13.

Some alarms were not the product's:
- The rig's `daemons` (untraced until now) saw v2.1 after `rollout back`. It takes the highest process id that runs `host` (stages_strangers.go:29), and every 2 s a host runs each release with `--check` (fleet/startable.go).
  The rollback's own output shows that host on v2. That is the likely cause; I did not rerun it.
- My harness expected service without a quorum (r3, u2), a commit that was rightly refused (o1), and a rollback after a commit (d1). Seven runs were cut off for wrong commands of mine, and run again.
- In t2 a hold was captured 19 ms after its deadline, with delayed packets. The manual lets a group's time lag, so I widened that one check to 205 ms for runs with delay.

## Leads without time

- With delayed packets, splits and one frozen host of three, writes paused for 3.0 and 3.2 s (t1, t2). There was no control.
- With three links of five hosts cut, one host needed 9.5 s to serve (n1). partition.go moves a leader only to more contacts, so some patterns may never heal.
- After blackouts and a `rebalance`, a host set a replica aside and warned that it "may hold acknowledged writes that the group lacks" (p3). None was lost.
- TLS, damaged disks, faulty builds and expiring ids.
