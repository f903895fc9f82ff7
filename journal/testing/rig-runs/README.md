# Every run of the rig

[The rig](../../../test/promises/README.md) holds what clients saw against [the list](../../../test/promises/PROMISES.md). Every run's table is kept here, the bad ones too.

| commit | seed | stages | result |
|---|---|---|---|
| ea7e7c7 | 1 | the first 21 | 13 promises broken (`journal/testing/rig-runs/ea7e7c7-seed-1.txt` in commit ba9a1e0c); [the report](ea7e7c7.md) |
| ea7e7c7 | 11 | ten of those | the same as before (`journal/testing/rig-runs/ea7e7c7-seed-11.txt` in commit ba9a1e0c): `two-restored`, `recovery` and `rot` are broken |
| ea7e7c7 | 12 | the 14 later ones | each is broken (`journal/testing/rig-runs/ea7e7c7-seed-12.txt` in commit ba9a1e0c), as its known bug predicts |
| ea7e7c7 | 22 | `retired-calls`, after its mend | broken (`journal/testing/rig-runs/ea7e7c7-seed-22.txt` in commit ba9a1e0c) |
| ea7e7c7 | 21, 1, 2, 3, 1 | `full-disk` | broken four times (`journal/testing/rig-runs/ea7e7c7-full-disk.txt` in commit ba9a1e0c) on busy cores, and passed alone (a) |
| ea7e7c7 with trial fixes | 12, 13 | twelve of the later ones | ten pass (`journal/testing/rig-runs/trial-fixes.txt` in commit ba9a1e0c), and two show what those fixes left (b) |
| 32831f0 | 21 | ten | `full-disk` is broken (`journal/testing/rig-runs/32831f0-seed-21.txt` in commit ba9a1e0c) (a). Its second run also shows commands that ran behind `DISKFULL` |
| f3e4f02 | 22 | seventeen | all pass (`journal/testing/rig-runs/f3e4f02-seed-22.txt` in commit ba9a1e0c) but `retired-calls`, where the rig was wrong (c) |
| d0e04d5 | 23, 24 | five | `full-disk` is broken (`journal/testing/rig-runs/d0e04d5-seeds-23-24.txt` in commit ba9a1e0c) (a), and `stock-pipelines`, where the rig was wrong (c) |
| d8518e7 | 25 | nine | `rot` is broken (`journal/testing/rig-runs/d8518e7-seed-25.txt` in commit ba9a1e0c) as before, and `rollout` has a pause of 2.089 s (d) |
| 0f103ec | 26 | nine | all pass (`journal/testing/rig-runs/0f103ec-seed-26.txt` in commit ba9a1e0c) |
| ea7e7c7 | 31 | the three whose checks were changed | each is still broken (`journal/testing/rig-runs/ea7e7c7-seed-31.txt` in commit ba9a1e0c) (c) |
| 90a63b0 | 1 | all 35 | No wrong answer or lost write in 3.66 million answers. 8 promises broken (`journal/testing/rig-runs/90a63b0-seed-1.txt` in commit ba9a1e0c): check-3 to check-8 as before, `full-disk` (a), and a limit of time in `stock-pipelines` (e) |
| 54b4351 | 58 | all 35, most of them two at a time | No wrong answer or lost write in 3.56 million answers. 7 promises broken (`journal/testing/rig-runs/54b4351-seed-58.txt` in commit ba9a1e0c): check-3 to check-8, and `stock-pipelines` again (e). `overload` was undecided, since the machine stalled, and broken when run again. `full-disk` passed, as it sometimes has |
| b760675 | 73 | fourteen, two at a time | No wrong answer or lost write in 1.80 million answers. All pass (`journal/testing/rig-runs/b760675-seed-73.txt` in commit ba9a1e0c) but `replace-again`, which has a pause of 3.1 s (f) |
| b84169b | 1 | the first 35, from `members-mixed` on two at a time | No wrong answer or lost write in 3.64 million answers. 8 promises broken (`journal/testing/rig-runs/b84169b-seed-1.txt` in commit ba9a1e0c): check-3 to check-8, and in `full-disk` a host that did not start again ([check-10](../../bugs/check/check-10-a-start-uses-up-the-reserve.md)) |
| b84169b | 2, 3 | twelve new ones, and `replace-again` | No wrong answer or lost write. Seven are broken (`journal/testing/rig-runs/b84169b-seeds-2-3.txt` in commit ba9a1e0c), as their known bugs predict (g) |
| b84169b, and ea7e7c7 with a trial fix | 4 to 10 | new ones, while they were written | `stuck-repair` and `garbled-table` are broken (`journal/testing/rig-runs/new-stages-before-the-fixes.txt` in commit ba9a1e0c) by their bugs, and `faulty-cells` catches a driver that costs a group its majority (h) |
| 559aa85, ce2da69, 724540c | 5 to 11 | the same, and `way-back` | They pass (`journal/testing/rig-runs/new-stages-after-the-fixes.txt` in commit ba9a1e0c) in their last form, but for `old-alone`, whose bug was still open (h) |
| 724540c | 91 | 44 of the 49, two at a time | No wrong answer or lost write in 3.87 million answers. Promise 76 is broken (`journal/testing/rig-runs/724540c-seed-91.txt` in commit ba9a1e0c) in `members-mixed` ([check-11](../../bugs/check/check-11-a-dead-host-is-not-retired.md)), and in `rollout` by a mistake in how the rig was started (i) |
| dee3326 | 91, 92 | the five that must run alone, `rollout`, and four more | No wrong answer or lost write in 2.30 million answers. Three promises are broken (`journal/testing/rig-runs/dee3326-seeds-91-92.txt` in commit ba9a1e0c): 18 and 39 as before (check-6, check-8), and 76 by check-11 again. Both overloads pass for the first time |
| bb700b1 | 91, 92 | `members-mixed`, after the mend of check-11 | Both pass (`journal/testing/rig-runs/bb700b1-seeds-91-92.txt` in commit ba9a1e0c), and in both the plan was blocked as it had been before |
| fdc4460 | 1 | all 49, once each: three at a time, and then the five that must run alone | No wrong answer, lost write or crash in 4.54 million answers. Two promises are broken (`journal/testing/rig-runs/fdc4460-seed-1.txt` in commit ba9a1e0c), as is known: 18 in `slow-link` (check-6), and 39 in `long-trips` (check-8) (j) |
| f331ca7 | 131 | all 49: the five that must run alone, and then three or four at a time | No wrong answer, lost write or crash in 4.54 million answers. Six promises are broken (`journal/testing/rig-runs/f331ca7-seed-131.txt` in commit ba9a1e0c): 18 and 39 as before, 37 in `overload-1500` (k), 93 by a limit of time (l), and 41 and 76 in `tight-repair`, where the rig was wrong (m) |
| f331ca7, 90bdde2d, fa0f4c77 | 101, 102, 133 to 135 | the fourteen later ones while they were written, and two whose set-up was mended | They pass (`journal/testing/rig-runs/later-stages-while-written.txt` in commit ba9a1e0c), but for a draft of `ledger-full`, whose own ids were too long |
| f331ca7 with planted bugs | 101 | the fourteen later ones | Each catches a bug (`journal/testing/rig-runs/later-stages-with-planted-bugs.txt` in commit ba9a1e0c), and `stale-mirrors` catches `rollback-not-stale` (n) |
| 90bdde2d | 133 | all 63: six alone, and then four at a time | 4.91 million answers. Ten promises are broken (`journal/testing/rig-runs/90bdde2d-seed-133.txt` in commit ba9a1e0c): 18 and 39 as before, and the rest in three stages where the rig was wrong, one of them with lost writes (o) |
| fa0f4c77 | 132 | 30, likewise: the later ones, and those that the newest fixes touch | No wrong answer, lost write or crash in 2.70 million answers. All pass (`journal/testing/rig-runs/fa0f4c77-seed-132.txt` in commit ba9a1e0c), `slow-link` and `long-trips` for the first time |
| 33aba851 | 1 | all 63, once each: six alone on their cores, and the rest two or three at a time on each of two sets of six cores | No wrong answer, lost write or crash in 5.17 million answers. All pass, and all 112 promises held (`journal/testing/rig-runs/33aba851-seed-1.txt` in commit ba9a1e0c). But 39 held by the mend of check-8, which was undone afterwards |
| 171ec376 | 1 | nine, after that undoing: the five that must run alone, `rollout`, `way-back` and both garbled ones | No wrong answer, lost write or crash in 1.86 million answers. One promise is broken (`journal/testing/rig-runs/171ec376-seed-1.txt` in commit ba9a1e0c), as is known: 39 in `long-trips` (check-8) |
| 7de9612 | 301 | all 63, once each: three at a time on six cores, and then six alone. The hypervisor took 22 to 62% of the cores' time | No wrong answer, lost write or crash in 4.70 million answers. Four promises are broken (`journal/testing/rig-runs/7de9612-seed-301.txt` in commit ba9a1e0c): 39 as is known, 29 and 93 by limits of time, and 107 by a detached mirror. Four stages are undecided (p) |
| 1abdb853 | 302 | `earlier-build`, `way-back` and `old-alone`, one at a time, with about as much of the time taken | No wrong answer, lost write or crash in 1.03 million answers. All pass (`journal/testing/rig-runs/1abdb853-seed-302.txt` in commit ba9a1e0c) |
| c49ab60d | 1 | all 63, once each: three at a time on ten cores, and then six alone | No wrong answer, lost write or crash in 5.12 million answers. One promise is broken (`journal/testing/rig-runs/c49ab60d-seed-1.txt` in commit ba9a1e0c), as is known: 39 in `long-trips` (check-8) |
| 19a9b94e | 1 | all 63, once each: five at a time on twenty cores, and then six alone | No wrong answer, lost write or crash in 5.00 million answers. The same promise is broken (`journal/testing/rig-runs/19a9b94e-seed-1.txt` in commit ba9a1e0c), and the other 111 held |
| 5df275f4, which differs in one rule of `kv` for go-redis | 1 | `stock-pipelines`, `planned-clients`, `stalled-clients` and `node-clients`, run by the author of that rule | All passed, in 0.31 million answers |
| bb280b80 | 401 | all 63, once each: two at a time, each on four cores of its own | No wrong answer, lost write or crash in 5.56 million answers. Four promises are broken (`journal/testing/rig-runs/bb280b80-seed-401.txt` in commit ba9a1e0c): 39 as is known, 53 and 76 in `foundings`, and 91 in `backups`, where the rig was probably wrong (q) |
| c56ce8aa | 1 | all 63, once each: five at a time, each on five cores of its own | No wrong answer, lost write or crash in 5.47 million answers. One promise is broken (`journal/testing/rig-runs/c56ce8aa-seed-1.txt` in commit ba9a1e0c), as is known: 39 in `long-trips` (check-8). The other 111 held (r) |
| c56ce8aa | 401 | `backups` and `foundings`, once each, likewise | No wrong answer, lost write or crash in 0.11 million answers. `backups` passes. 53 and 76 are still broken (`journal/testing/rig-runs/c56ce8aa-seed-401.txt` in commit ba9a1e0c) in `foundings`, by what is left of core-65 (r) |
| 146d661c | 403 | all 63, once each: five at a time, each on five cores of its own | No wrong answer, lost write or crash in 5.61 million answers. One promise is broken (`journal/testing/rig-runs/146d661c-seed-403.txt` in commit ba9a1e0c), as is known: 39 in `long-trips` (check-8). The other 111 held |
| 11a9d648 | 501 | 24 of 67, eight at a time on a crowded machine; then ended, to free it | No wrong answer or lost write in 4.22 million answers. Four promises are broken (`journal/testing/rig-runs/11a9d648-seed-501.txt` in commit ba9a1e0c): 76 by a door that crashed as it started, and 114 to 116 by drafts of new stages (s) |
| ea4cb4d8 | 503 | 16 of 70, four at a time, likewise | 0.73 million answers. Eight promises are broken (`journal/testing/rig-runs/ea4cb4d8-seed-503.txt` in commit ba9a1e0c). **`cut-off-recovery` lost acknowledged writes** (s) |
| 1e4823e9, 6ad522f1, 1c204280 | 504 | all 72, in four parts, on a crowded machine | No wrong answer, lost write or crash in 6.54 million answers. Five promises are broken (`journal/testing/rig-runs/in-parts-seeds-504-505.txt` in commit ba9a1e0c): 114 under TLS, 29 and 37 by limits of time, 39 as is known, and 121 where the rig was wrong. Two stages are undecided (t) |
| ff5fae6e, f2897c7e | 504, 505 | `lost-sectors` and `behind-doors-tls`, after their mends | Both pass (`journal/testing/rig-runs/in-parts-seeds-504-505.txt` in commit ba9a1e0c), in 0.27 million answers |
| 441762d7 | 607 | all 72, eight at a time on four cores each, in 9 minutes; then `failed-sync`, which had left no result | No wrong answer, lost write or crash in 6.73 million answers. One promise is broken (`journal/testing/rig-runs/441762d7-seed-607.txt` in commit ba9a1e0c), as is known: 39 in `long-trips` (check-8). The other 125 held, but 114 not for go-redis's long pipelines below level 3 (u) |
| 2667bc1e | 1101 | all 72, five at a time, at a load average of up to 240 | No wrong answer, lost write or crash in 8.76 million answers. Five promises are broken (`journal/testing/rig-runs/2667bc1e-seed-1101.txt` in commit ba9a1e0c): 37 and 58 by a new bug of the door, 39 as is known, and 93 and 114 by limits of time (v) |
| 03d6de04, e9c0951f | 1102 | 71 of 72 on the first, at a load average of up to 340; then six of those on the second | No wrong answer, lost write or crash. On the first, 17, 29, 39, 58, 93 and 126 were broken. On the second, 17, 29 and 58 held (w) |
| 686660dc | 1201 | all, at a load average of up to 290 | No wrong answer or lost write. Four promises are broken (`journal/testing/rig-runs/686660dc-seed-1201.txt` in commit ba9a1e0c): 39 as is known, 114 by long pipelines now that the rig excuses none, 93 by a limit of time, and 41 by deletes that got `DISKFULL`. `behind-doors-tls` lacked a flag that its door now needs. |
| d86b2601 | 1301 | all, at a load average of up to 800 | No wrong answer or lost write. Four promises are broken (`journal/testing/rig-runs/d86b2601-seed-1301.txt` in commit ba9a1e0c): 114 as is known, 93 and 9 by limits of time in `stock-pipelines`, and 126 by a file that was not made again with the mark, which ee9b7562 mended. |
| 5f1cf6aa | 1301 | the four of stock clients, on a quieter machine | Only 114 is broken (`journal/testing/rig-runs/5f1cf6aa-seed-1301.txt` in commit ba9a1e0c), by long pipelines. |
| 65bbdfac | 1401 | all, at a load average of up to 185 | No wrong answer or lost write. Three promises are broken (`journal/testing/rig-runs/65bbdfac-seed-1401.txt` in commit ba9a1e0c): 114 as is known, 93 by two pipelines of redis-py that took over two minutes, and 121 by [storage-90](../../bugs/storage/storage-90-a-short-entry-shares-a-damaged-part.md). `rollout` and `overload` were undecided, since the machine stalled. |
| 05ebd03f | 1402 | all | No wrong answer or lost write. Two promises are broken (`journal/testing/rig-runs/05ebd03f-seed-1402.txt` in commit ba9a1e0c): 114 as is known, and 9 by a pause of 2.15 s in `narrow-refill`, which is not traced. That stage's longest pauses had been 0.4 to 1.4 s. |

From the second row to 0f103ec's, two to six stages often ran at once on five cores, so their times say little of speed. Rows of promises that a run did not exercise are left out of most tables.

- (a) With three of five disks kept full, `DEL` gets no reply for 4 s in any group, though `GET` is served (promise 41). It was not traced. A dump of one more run, whose hosts were ended for it,
  had a full host's mirror waiting for room while it held the writer: `tryAttach`, `whileHeld`, `awaitRoom`.
- (b) A first run of four stages left no table, since the script was edited meanwhile. `moved-to-volumes`, `backups` and `replace-again` passed in it, and `restored-authority` was broken.
  The first run of `go-client` at ea7e7c7 was broken too, and is replaced by a second (c).
- (c) See [the checks that were changed](../../testing/changed-checks.md#the-rig-of-the-promises).
- (d) The rig's fault, as a second reader found in the history. The wipe came 1.9 s after a blackout. All ten ordinary clients of the group had sent a command just before that, and each waited out its 4 s on a dead connection.
  So none of them asked anything in the first 2 s of the pause, and the first that did was served in 5 ms. The readers were still finding their idle connections reset.
  Only the client that pipelines, which the measure leaves out, reached the group: its writes were done from 1.1 s after the wipe. The check was not changed, nor that seed run again. It can raise this false alarm again, but cannot hide a pause that way.
- (e) redis-py's 12,000 `INCR`s of one key did not end in 2 minutes. They commit one by one, and compilers shared the cores, so that the median of all other writes was 9 to 30 ms meanwhile. At that pace they need longer.
  In four pairs of short runs afterwards, that median was 1.9 to 2.2 ms at ea7e7c7, and 2.0 to 2.4 ms here. At 54b4351 the mean was over 60 ms for 40 s, and then 7 to 8 ms, which is just about too slow.
  At b760675, on a quieter machine, the counter was read every 5 s from outside the rig: 1,329, 3,923, 6,753, 9,453, 11,796 and 12,000. So it is probably the machine and no hang, but the rig did not record how far the two that failed came.
  The limit was not changed, nor those seeds run again.
- (f) The rig's set-up missed. It killed `host replace` late, when three of the four groups had already left host 4 for host 7: just before the fault, host 4 redirected their reads and host 7 answered them.
  So the kill of hosts 5 and 7 took two of their three voters. The fourth group served on. The stage checks only that some group still counts on the old host, and should check that all do. It was not run again, and [has since been mended](../../testing/changed-checks.md#two-false-alarms-of-the-rig), as has (d).
- (g) Three stages were corrected between the two seeds, before they were first committed. `faulty-release` had taken its fault away before `rollout restart`, so the replicas recovered by themselves.
  `stuck-repair` had held a pause against promise 9 while two hosts were down. `stalled-clients` had measured memory from a level that its earlier cases had raised.
- (h) Drafts of `garbled-log` and `garbled-table`, at first named `damaged-way-back`, failed through their own fault with seeds 7 and 8: they left the garbled files as a mirror, which was rightly refused.
  With seed 9 they did not reach the bug, and once found no text to garble. `doors` was once undecided, since the true peer had dialled again. `garbled-log` passes at b84169b too.
  One run at 559aa85, with seed 5, was cut off and left no table: `faulty-release` had passed in it, and `faulty-cells` had not ended.
- (i) The shell that had started the rig in the background ended while host 5 was paused, and that host's processes vanished at that moment. A stopped `sleep` that is started in the same way dies of SIGHUP.
  So start the rig with `setsid` if it is to outlive its shell. The stage was run again, with the same seed, at dee3326.
- (j) Besides the jump in load, `long-trips` had one refusal among 43 writes of writers who wait for each answer. check-8 has a test of that kind, but the five earlier runs had no such refusal, and this one was not traced.
  Shortly before, with seed 1, the mended `replace-again` was broken at ea7e7c7, as it must be. `way-back` passed with the planted bug `rollback-not-stale`, at fb290e8 and at b84169b, so it does not guard that rule. Those three tables were not kept.
- (k) Six of 6,400 writes of the flood got no reply in 4 s, as pauses-4 predicts. They were admitted to one group within 125 ms. That group then did about 5 large writes a second for 4 s, after 20 in the second before. There was no election.
- (l) As in (e), and now traced: the counter had reached 10,567 of 12,000, which is 11.4 ms a commit, and the median of all other writes meanwhile was 7 to 15 ms. The later runs give this stage the rig's cores to itself. Its limit was not changed.
- (m) See [the checks that were changed](../../testing/changed-checks.md#the-set-ups-of-tight-repair-and-stalled-clients).
- (n) These were not caught. `leadership-not-confirmed` and `ambiguous-said-not-applied` passed the first form of `library-calls`. It was given two more faults, and then caught the second; the first was not tried again, but `read-without-quorum` is caught in its place.
  `unreadable-group` passed while the backup still named the group in another way. `ledger-full` passes at ea7e7c7. `earlier-build` passed with three bugs about standings in the newer build alone.
  A lease is caught by `clocks`, and not by `impaired`. A run of `foundings` at ea7e7c7 was ended early, and left no table: that build keeps the caller's bytes of a query, which the rig's application overwrites.
- (o) `broken-recoveries` took a replica that was being recovered for one that had heard a leader, and let its snapshot end too soon. So a forced recovery was carried out, and lost writes as it is documented to. The stage now waits for the reason of the stop.
  `recovery-in-rollout` insisted on recovering a directory that its refused command had already recovered. For `stalled-clients` see (m).
  `node-clients` was undecided, since one key had 25 writes of unknown outcome. Its sums, checked apart, form one chain without any of those. Its callers now send such writes again.
- (p) Stages took about twice their usual time. A first start was ended in its first stage, a control, to free the machine.
  In `way-back` and `earlier-build`, `rollout forward` had reached its last host when its 2 minutes ended, as [driver-6](../../bugs/driver/driver-6-a-copy-without-a-processor.md) predicts of full processors. The rest of both stages did not run, so four promises were not exercised.
  In `old-alone`, host 4 detached its mirror for keeping writes waiting, 0.47 s before the blackout. The old program then refused, which is [the known case](../../limits/impossible-detached-mirror.md), and the new one served with every write.
  `stock-pipelines` is as in (l): the counter had reached 5,319, which is 23 ms a commit, and the median of all other writes meanwhile was 27 ms.
  `long-trips` had refusals at a round trip of 100 ms too, where a quiet machine has none. No limit was changed, nor that seed run again.
- (q) In `foundings` only the first founder lost its power. The repeated call was refused with `ErrExists`, as one that may have served ([core-9](../../bugs/core/core-9-second-founding.md)), and the group had no leader. The stage's last seven foundings did not run.
  With the power loss aimed at that moment, 8 calls of 50 were refused so, and with a kill in its place none of 50.
  In `backups` three backups seemed to lack the same one write, which the fleet had after its restore from another. The rig searches the raw file, and the canonical form cuts a snapshot at each MiB, also within a value.
  In a backup of 180,000 keys that search missed three, each at such a cut, and none once the records were joined. The stage's own files were not kept, so that cause is inferred. Neither stage was run again.
- (r) With seed 1, `long-trips` refused 2,914 of 5,000 writes as overload, after the jump in load at a round trip of 400 ms. No stage was undecided.
  With seed 401, `backups` found all 10,451 writes that it sought. The rig's search has been mended since (q).
  `foundings` broke in the same founding as in (q). The first founder lost its power 81 ms into the call, and the other two never had a replica. The repeated call was refused at once with `ErrExists`, and the group had no leader for the remaining 167 s.
  The fix of [core-65](../../bugs/core/core-65-a-proposer-that-reboots.md) waits only for founders that are fetching, so this is the case that it leaves open. The rig does not call again with `NeverServed`. The stage's last seven foundings did not run.
  No limit was changed, nor any stage run again.
- (s) The commits of seeds 501 to 504, but for 1c204280, were rebased afterwards. Only their changes to the rig are not on the main line under those names. The load average was 100 to 330, on 32 cores.
  The door's crash was mended by c49ed00b. For the drafts, see [what changed in the rig](../../testing/changed-checks-rig.md). Their runs with seeds 500 and 502 left no table.
  In `cut-off-recovery`, a survivor that was not on record answered the requests that reached it as its rebuild ended, in all three recoveries. a6cc05eb mended that.
  39 is as is known. In `restored-authority` a door passed on an `ERR` of the hosts' former server, which 2170b402 deleted (58).
- (t) Under TLS, a door refused every command on a connection of go-redis from 3 s after its first. 11d5a226 mended that. For `lost-sectors`, see what changed in the rig.
  In `calm`, `rollout forward` was at its last host when its 2 minutes ended, as in (p), and the rig saw 2,205 stalls. It passed with the same seed at 1c204280, and both tables are kept.
  In `overload`, a group that was not flooded had its writes refused as overload for 2.58 s, with no election. The load average was about 160.
- (u) In `failed-sync` the rig itself crashed: a power loss undid its clearing of the flag that makes a device fail. It now clears that again, and the stage passed with the same seed and the same product.
  No other stage was undecided, or was run again. Doors refused 1,918 commands of go-redis's long pipelines below level 3, as docs/kv.md says that they must.
  On that commit, the simulator's 20,000 seeds from 8,400,001 passed. So did those from 7,300,001 at da767a34, as did the tests that open the stores, backups and exports of earlier builds.
- (v) A client that sent one large command at a time had the next refused as behind a failure. 67bf793f mended the last of that. 93 is as in (l). For 114, two pipelines of go-redis were refused after 3 s.
- (w) The first run's folder was deleted by mistake during `recovery-in-rollout`, so it has no table. For 29, a rollout under faults had reached its third host of five after two minutes. 93 is as in (l). On a quieter machine, at 202c4f16, `stock-pipelines` and `recovery-in-rollout` then passed.
  For 126 the mark was made again, but the stage also expects two notes of a mirror that the commit had dropped. The code that leaves those is that of 93481c62.
  At 03d6de04, two of the simulator's 20,000 seeds from 71,100,001 failed, neither in safety. b46552fa mended 71102372. In 71103445 a vouching must be repeated, which is core-5.
