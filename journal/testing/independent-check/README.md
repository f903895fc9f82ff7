# Every run of the independent check

Someone who wrote none of Afloat recorded what clients sent and got while five or ten machines failed under load, and held the record
against [the promises](../../../docs/concepts/promises.md). The recorder and checker, [internal/witness](../../../internal/lab/witness), were written from the
documents alone. They speak the Redis protocol themselves, and import nothing of Afloat's.

## Results

| run | commit | seed | answers | wrong, lost or doubled | longest pause, one replica hit | verdict |
|---|---|---|---:|---:|---:|---|
| 1 (`journal/testing/independent-check/run-1.txt` in commit ba9a1e0c) | a0a579f | 1 | 2,066,261 | 0 | 1.34 s | failed, by a mistake in the check (below) |
| 2 (`journal/testing/independent-check/run-2.txt` in commit ba9a1e0c) | 7e46133 | 1 | 1,357,397 | 0 | 1.27 s | passed |
| 3 (`journal/testing/independent-check/run-3.txt` in commit ba9a1e0c) | 3e0bd76 | 2 | 1,463,316 | 0 | 1.29 s | passed |
| 4 (`journal/testing/independent-check/run-4.txt` in commit ba9a1e0c) | 471c1da | 3 | 2,612,378 | 0 | 1.33 s | passed |
| 5 (`journal/testing/independent-check/run-5.txt` in commit ba9a1e0c) | 9f3ca1d | 4 | 2,698,746 | 0 | 1.31 s | passed |
| 6 (`journal/testing/independent-check/run-6.txt` in commit ba9a1e0c) | 502a6ce | 5 | 3,719,097 | 0 | 1.14 s | **failed**: the directory stopped, and one error was of the wrong kind |
| 7 (`journal/testing/independent-check/run-7.txt` in commit ba9a1e0c), three stages only | 131a6ca | 5 | 1,867,507 | 0 | 0.29 s | passed |
| 8 (`journal/testing/independent-check/run-8.txt` in commit ba9a1e0c) | accb8ac | 5 | 1,432,768 | 0 | 1.11 s | passed |
| 9 (`journal/testing/independent-check/run-9.txt` in commit ba9a1e0c), one split only | accb8ac | 5 | 76,997 | 0 | 0.54 s | passed |
| 10 (`journal/testing/independent-check/run-10.txt` in commit ba9a1e0c) | 9c310e4 | 6 | 2,157,965 | 0 | 1.04 s | **failed**: a host stayed down after its volume returned |
| 11 (`journal/testing/independent-check/run-11.txt` in commit ba9a1e0c), new disks only | 43ee54a | 6 | 141,030 | 0 | 0.11 s | passed |
| 12 (`journal/testing/independent-check/run-12.txt` in commit ba9a1e0c) | 9eb669c | 6 | 1,880,929 | 0 | 1.11 s | passed |
| 13 (`journal/testing/independent-check/run-13.txt` in commit ba9a1e0c), new disks only | 9eb669c | 6 | 146,308 | 0 | 0.21 s | passed |
| 14 (`journal/testing/independent-check/run-14.txt` in commit ba9a1e0c) | 1fecfa8 | 6 | 1,250,240 | 0 | 1.08 s | passed |
| 15 (`journal/testing/independent-check/run-15.txt` in commit ba9a1e0c) | 113bd41 | 6 | 1,508,425 | 0 | 0.74 s | passed |
| 16 (`journal/testing/independent-check/run-16.txt` in commit ba9a1e0c), new disks only | 113bd41 | 6 | 142,684 | 0 | 0.09 s | passed |
| 17 (`journal/testing/independent-check/run-17.txt` in commit ba9a1e0c), three stages only | 4d5be86 | 6 | 575,248 | 0 | 1.11 s | passed |
| 18 (`journal/testing/independent-check/run-18.txt` in commit ba9a1e0c) | f043a20 | 6 | 1,401,886 | 0 | 1.05 s | passed |
| 19 (`journal/testing/independent-check/run-19.txt` in commit ba9a1e0c), new disks only | f043a20 | 6 | 128,197 | 0 | 0.20 s | passed |
| 20 (`journal/testing/independent-check/run-20.txt` in commit ba9a1e0c), impaired leaders and overload | f043a20 | 6 | 385,314 | 0 | 0.73 s | **failed**: overload caused elections and timeouts |
| 21 (`journal/testing/independent-check/run-21.txt` in commit ba9a1e0c), impaired leaders and overload | 33e1ab7 | 6 | 386,639 | 0 | 0.84 s | **failed**: overload caused elections, timeouts and a pause of 5.7 s |
| 22 (`journal/testing/independent-check/run-22.txt` in commit ba9a1e0c) | 33e1ab7 | 6 | 1,169,658 | 0 | 1.05 s | passed |
| 23 (`journal/testing/independent-check/run-23.txt` in commit ba9a1e0c), new disks only | 33e1ab7 | 6 | 135,355 | 0 | 0.10 s | passed |
| 24 (`journal/testing/independent-check/run-24.txt` in commit ba9a1e0c), impaired leaders and overload | 81b92f4 | 6 | 387,786 | 0 | 0.67 s | **failed**: overload caused elections, timeouts and a pause of 7.4 s |
| 25 (`journal/testing/independent-check/run-25.txt` in commit ba9a1e0c) | 81b92f4 | 6 | 1,110,585 | 0 | 1.10 s | passed |
| 26 (`journal/testing/independent-check/run-26.txt` in commit ba9a1e0c), new disks only | 81b92f4 | 6 | 135,000 | 0 | 0.09 s | passed |
| 27 (`journal/testing/independent-check/run-27.txt` in commit ba9a1e0c) | 30ade28 | 6 | 1,102,140 | 0 | 1.04 s | passed |
| 28 (`journal/testing/independent-check/run-28.txt` in commit ba9a1e0c), new disks only | 30ade28 | 6 | 136,251 | 0 | 0.14 s | passed |
| 29 (`journal/testing/independent-check/run-29.txt` in commit ba9a1e0c), only the first six stages of run 27 | d850a9a | 6 | 924,262 | 0 | 0.86 s | passed |
| control (`journal/testing/independent-check/control.txt` in commit ba9a1e0c): `--trust-disk` | 7e46133 | 1 | | on 68 keys | | failed, as it should |

[Runs 10 and 11](#runs-10-and-11-stores-that-must-be-accepted) are the first since groups record their voters' stores, and [runs 12 to 14](#runs-12-to-14-dual-writing) the first with dual-writing. [Runs 15 to 17](#runs-15-to-17-after-the-last-fixes) repeated those, [runs 18 to 20](#runs-18-to-20-vouching-impaired-leaders-and-overload) added overload, and [the runs from 21](#from-run-21-the-new-failure-detector-and-admission-windows) are the newest. They have sections of their own. The other sections describe runs 1 to 9.

- **Run 6** was the first with `afloat init`, cells, shared snapshots and [the newer faults](#the-stages-of-runs-6-to-8), by another person who had written none of Afloat. It found two bugs, and neither cost data.
  - *The directory stopped for good.* Eight hosts were restarted without their volumes within half a second. The directory is so small that each empty host rejoined it before the next went,
    so it came to live on the disks beneath, and with the volumes back four of its five replicas were stale. The other groups served. [Storage](../../../docs/internals/damage.md#limits) named that limit, but nobody had thought that
    one mass restart could reach it, and `status` gave no remedy. After six minutes two volumes were taken away and returned by hand, which healed it, and the run went on. Since 42b15ec such a host waits before it is refilled.
  - *One lone `SET` got `ERR`* from a stopping host, where `CLUSTERDOWN` was due. A read that ended with no input made the connection count as pipelining. The history keeps only an error's first word,
    so that cause is inferred; a test shows the bug. The person who ran the check wrote the fix, 131a6ca.
  - *Seen, and left.* In `back`, a host that had just been restored to a Pebble disk obeyed an order to restart on v1, which refused the store; the supervisor returned to v2. After an offline rollback on a full disk,
    `status` said that going back needs a copy, of hosts that were back already.
  - *The checker changed* before this run: it takes `DISKFULL` for a refusal, as [the errors](../../../docs/reference/redis.md#commands) now say. Nobody else has reviewed that change.
- **Run 7** had only faults that run 6 lacked. One stage lasted 470 s in place of 25, probably because the script that fills a disk went on writing single bytes; it is now bounded. Its 20 s pause is the time without room on a quorum.
- **Run 8** repeated run 6 once, after the last fixes, with the same seed, load, limits and faults. For lack of time it left out the stage `v1`. It had 90 power losses of a host.
  Run 6's stop depended on a race, so one pass is slight evidence for the fix. A freeze of 1.1 s still cost some groups 1.1 s, so on these busy machines the quick suspicion of silent peers did not always act.
- **Run 9** added what run 8 missed: one split in which a restored disk's vote could lose saved writes, with no fault before it.
- **Run 5** repeated run 4, once and with a new seed, because one more fix came after it. Its rollout without faults had a longest pause of 100 ms. One group paused for 990 ms
  just after the fleet had been called healthy following a blackout (`aimed-all, no faults`); that is within the limit, and not explained. The fix concerns a long replay of the log, and these logs
  are short, so the run shows that it broke nothing, not that it works.
- **Run 4** was run once, by a third person who wrote none of Afloat. It kept the load, timetable and limits, and added large values, pipelines, slow disks, and power losses
  aimed at the switch. Its rollout without faults had a longest pause of 95 ms. (In both runs, the 1 s in `aimed, no faults` falls in the next stage's first faults, which precede its mark.)
  The same commit then passed the simulator's seeds 3,000,001 to 4,000,000.
- **A wiped host now waits 5 s before it is refilled,** so a split that comes 5 s after a wipe puts no write at risk. Some groups stopped early in three of run 8's four splits, two of them for that reason.
- **A wiped host refills more slowly than it did.** In three of run 4's seven splits, R had been wiped 5 s before, and 8 to 13 of its replicas were still stale. Their groups rightly stopped 3 s
  early, hence the pauses of 10.4 and 10.5 s, and so those splits put no write of theirs at risk. Run 5 had the same, with 5 to 8 replicas. Run 3 shows no such pause. Catch-up is now paced, and the load is heavier; we did not tell the two apart.
- **Controls for run 4's additions** ran on one machine, with planted bugs. A page left out of each write past the cache failed the check: a host refused its damaged store, and the fleet stayed down. So did running
  a pipeline's commands at once. Running those behind a failure *passed*, since every failed write there took effect in the end and left no gap.
- **Run 3** repeated the check after that round's fixes, once, with a new seed and the same load, timetable and limits. Someone else ran it, who also wrote
  none of Afloat. Its rollout without faults had a longest pause of 104 ms. The control was not repeated.
- **The control** ran only the split with a restored disk, with the defence against old disks turned off. The check found 68 keys whose
  answers no order explains, 5 retries with two answers, and replicas that answered no read-back. So the schedule does reach the danger.
- **The longest pauses** came with partitions, which are silent and so cost the 1 s election timeout. Run 2's rollout from v1 to v2 with
  no faults had a longest pause of 93 ms. That is the gap between completed writes, so it includes the clients' own waits.
- **The pauses of 7.3 to 8.5 s** in the `many` rows are the split. No side has a quorum for 6 s of it, so stopping is the right answer.
- **One bug was found**, which cost time and no data. If a host crashed after its wave had begun, the driver took that boot for a
  failed restart, and halted with `did not come up on v1: it came back on v2`. It did so twice in each run. 197f596 mends it.
  Run 3 had that message once, and rightly: a blackout met a host that was still stopping for its restart. Running the command again finished the rollback.
- **Not explained.** In run 3, at the end of `committed`, the fleet was healthy, and the very next status said that one group had a voter down or
  behind. No rule covers that. No group paused for more than 87 ms just then, and the next stage ended healthy.
- **The check's own mistake.** In run 1 a power loss failed a `storage migrate`. The script then dropped that host's mirror, and later demanded that it
  verify. It now makes the mirror again first. Run 2 kept the seed, load, faults and limits, and added the stage `clocks`.

The hosts were ten virtual machines of one core and 4 GiB in five zones, at 65 to 92% of that core (the median, by stage; 58 to 98% in runs 4 and 5), on a tunnelled network with a round trip
of about 1 ms. Their processors may differ by a factor of two. Power loss dropped unsynced writes beneath the file system, tore no 4 KiB block, and
saved all creates and renames at any sync. A reboot was that, and removing the runtime folder. One machine of four cores recorded.

## The load

There are 16 groups of five replicas, one a zone, and 100 MiB of values go in first. Each replica has two clients, for some 3,700 answers a second in all. One follows `MOVED` to the
leader. The other stays with its replica, reads there, and is never cut off from it, so a deposed leader or a restored disk is always asked.

They send `GET`, `SET`, `NX`, `IFEQ`, `DEL`, `INCRBY` and `MSET`. About half the writes have a request id, and are retried until answered. Answered ones are sent
again on purpose, and each client repeats its very first write all through the run.

Runs 4 and 5 had two more streams. About four times a second, a client reads a value of 200 to 400 KiB and overwrites it; the history holds digests. And three times a second in each
group, one sends a pipeline of three `INCRBY`s without ids. Neither stream counts as progress when pauses are measured.

## What fails a run

- Porcupine finds no order for some key, or gives up after 30 s. Refused writes are left out, and all attempts with one id are one operation, so an extra effect has no explanation.
- One id gets two answers, or an error is not a documented one.
- Since run 6: `DISKFULL` is said while only one replica is hit, or such a write takes effect; replicas' checksums differ at the end; `afloat status` exits with 0 in an outage, or with 1 once the fleet has healed.
- A pipeline's commands take effect out of order, or with a gap.
- An `MSET` succeeds before the end of the partition that begins `committing`.
- With faults on one replica at a time, a group completes no write for 2 s: twice the election timeout.
- A written key cannot be read back from all five replicas.
- The fleet does not heal, or the stage's command does not succeed, within two minutes of trying again. Nothing is vouched for or repaired by hand.

## The stages

| stage | the operator, during the faults | and afterwards |
|---|---|---|
| `v1` | | |
| `mixed` | `rollout forward`, again and again | all hosts on v2 and Pebble |
| `migrating` | five hosts switch to flat, drop the mirror, copy afresh and switch, again and again | `storage verify` on all |
| `switched` | | `rollout forward`, for wiped hosts |
| `back` | `rollout back`, again and again | all hosts on v1 and flat; then forward again |
| `committing` | `rollout commit`, with one zone cut off for the first 6 s | the commit is done |
| `committed` | | `rollout back` is refused |

Each stage gets these faults. The seed draws the zones, and a zone is one replica of every group.

| second | fault |
|---|---|
| 1 | Zone R stands still while its disks are copied. |
| 3 to 5 | A zone loses power. |
| 7 to 10 | A zone is paused. |
| 12 to 21 | A zone is cut off; then one cannot send; then one cannot hear. |
| 23 | R is killed, and started on empty disks or on the copies, in alternate stages. |
| 28 | `mark many`. Two zones are cut off, so that new writes reach only R and two others. |
| 31 to 37 | **The split.** R loses power, gets the other kind of bad disk, and joins the two zones that lack those writes. |
| 42 | Every host loses power. |

A last stage, `clocks`, steps wall clocks by an hour on a cut-off zone and a paused one; loses 5% of packets, reorders and repeats others, and cuts a zone's power meanwhile; and
ends in a blackout after which only four zones return. Runs 2 and 3 each had 110 power losses of a host, 14 kills, 14 wipes and 14 restores.

Runs 4 and 5 had those, and 66 more power losses in five more stages:

| stage | when | faults | and afterwards |
|---|---|---|---|
| `slow-flat`, `slow-pebble` | after `v1`; last | Disks are capped at 4 MiB and 400 operations a second. A zone loses power, and then every host. All that twice. | |
| `aimed-zone` | after `back` | A zone is told to switch. [`ambush`](../../../internal/lab/witness/ambush) freezes one host just before `STORE` is replaced and the other just after, and they lose power. | each finishes its switch unasked |
| `aimed-all`, `aimed` | next | The same on all ten hosts, so that no peer is left to refill from: once each way. | the same; then `rollout forward`, and `storage verify` on all |

All 22 ambushes sprang in each run: 10 before the rename and 12 after it in run 4, and 11 of each in run 5.

## The stages of runs 6 to 8

The ten hosts now form two cells. Run 6 had `v1`. Runs 6 and 8 had `mixed`, `migrating`, `back` and `committing` with the faults above, `aimed` once, and no faults in `committed`. They had no `switched`. These stages are new:

| stage | when | faults |
|---|---|---|
| `offline`, `offline-full` | before `back` | A zone is killed and rolled back offline, one host by each release's program. Then another, after a power loss, on disks filled to the last byte. |
| `frozen` | after the commit | One zone, another, and then two at once stand still for 0.05, 0.12, 0.2, 0.4 and 1.1 s. |
| `volume` | | A zone starts without its volumes, which return after 8 s. |
| `eight volumes` | | So do four zones at once, and `afloat init` is run meanwhile. |
| `copied` | | A zone runs on copies of its stores, with other runtime folders. Two zones are cut off for 3 s. The originals then start, and join those two. |
| `full` | | A zone's disks are filled, and it loses power. Then two more are filled, and every host loses power. The hosts made room within seconds, so no write was refused. |
| `all volumes` | | Every host loses power, and starts without its volume, which returns after 5 s. |

Run 7 had slow disks during `rollout forward`, then `clocks`, and then `kept full`, in which another program took every byte that three zones freed.
No control with a planted bug was run for the new stages.

## Runs 10 and 11: stores that must be accepted

Someone who wrote none of Afloat ran these, once each, with the load and limits above. Five hosts had a machine of two cores each, and held every group. One more machine ran a second
process under a host's id, one another cluster, one a second operator, and one recorded. Both releases were built from the commit named. The busiest machines were at 85 to 100% of their cores.

| stage | the operator | faults |
|---|---|---|
| `mixed` | `rollout forward` | A power loss, a pause, a cut, a one-way cut, a wiped disk, the split with a restored disk, and a blackout. |
| `back-volumes` | `rollout back` | The hosts lose power one by one, about 6 s apart, and return without their volumes. `init` is run. After a blackout the three oldest volumes return, and 7 s later the others. |
| `twin` | | Hosts 1 and 3 are cut off, and host 3's name moves to a machine that starts on an empty folder. Then the fleet splits, with a host 3 on each side. Then both run, with no split. |
| `stranger` | | Two hosts of another cluster, with the same name and ids, dial the fleet. One takes the address of host 2, which is killed. |
| `needless` | `group recover` on every group, three times | Twice the operator is cut off from the three hosts that it calls dead. Two of those freeze again and again. |
| `mixed-volumes` | `rollout forward` | The rolling reboot in the other order. The volumes return under the running hosts, the three oldest first. |
| `committing` | `rollout commit` | One host is cut off for 6 s. Then three lose power. |
| `renewed-volumes` (run 11) | `host accept`, as status advises | Three hosts get new disks, one by one. Once they are accepted they are cut off from the other two, and then every host loses power. |

**The failure.** In `back-volumes`, `rollout back` restarted host 1 on v1, and the host came up on the empty folder beneath its volume. The driver counted it as back. The volume then returned with Pebble as its authority,
which v1 refuses, and the supervisor tried only v1, every 10 s. `status` said that the host was down, and its log named the remedy. The other four served. After the two minutes that are allowed,
it was rolled back offline by hand, and the run went on. No data was lost. Run 11 does not have that stage, so it says nothing about a fix.

| promise | verdict | evidence in run 10 |
|---|---|---|
| P1, saved writes survive | held | 25 power losses of a host, among them two blackouts and one of a majority. 125,700 read-backs, of every key from all five replicas. Equal checksums in all 16 groups. |
| P2, linearizable | held | An order was found for all 20,628 objects. |
| P3, features wait | held | 147,013 `MSET`s were refused without a trace, none passed while a voter was cut off, and 2,519 passed later. |
| P4, one complete backend | held, as far as clients see | Hosts switched forward, back and forward among the faults. None was aimed at a switch. |
| P5, one election | held | 1.04 s at most with one replica hit, and 1.08 s with two frozen. |
| P6, the way back | held, with one offline rollback | The fleet reached v1 and flat. Going back was refused after the commit. |
| P7, old and empty disks catch up before they count | held | Ten missing volumes, a wiped disk and a restored one gave no wrong answer. |
| P7, by themselves | **broken** | Host 1, as above. Both rolling reboots also ended in `host vouch`, as [the runbook](../../../docs/operating/hosts.md#accepting-stores) says they may. |
| P8, retries count once | held | 591,736 writes with an id, and 151,135 deliberate repeats. |
| Beyond a minority of new stores, a host waits and status names the command | held | The third host waited in both rolling reboots, and status listed the stores that were not accepted. In run 11, accepting those that it named healed the fleet. |
| A second process under one id does no harm | held | It filled its store from its peers, and no answer was wrong. Status was unhealthy, but did not name the cause. |
| A stranger is refused and reported, and stops nothing | held | All five hosts reported it. The longest pause was 101 ms. |
| A serving group is not recovered | held | All 51 attempts were refused, each because a leader was heard. |
| Status is not healthy when the fleet is not | held | It failed at all 12 moments at which it had to. |

- **Advice that misleads.** After the first rolling reboot, status asked to vouch for host 2 as well, whose volume was not restored but was old. That was done, and cost nothing. It also says "groups serve" of a leaderless directory while no group does.
- **The checker can fail.** At 9c310e4 the split with a restored disk was run again with `--trust-disk`. The checker found 110 keys that no order explains, 4 retries with two answers, and 2,646 keys that some replica did not read back.
- **The operator's script changed.** After a stage that replaces most stores it runs the `host vouch` and `host accept` that status names. After any other, the fleet must still heal with no command. `back` no longer rolls forward again by itself.
- **Not checked.** A recovery that is needed, or one whose survivor hears no leader; faults during a founding; backups; stale take-ups; state machines on disk; changes of members; a byte copy of a store on another machine;
  full or slow disks; the console and the alerts. Status was held to account only at chosen moments. Clients never spoke to the second process or to the stranger.

## Runs 12 to 14: dual-writing

Another person who wrote none of Afloat repeated runs 10 and 11 as runs 12 and 13, with the same machines, timetable, load, limits and seed. By then run 10's failure was mended, and dual-writing and Pebble's new layout had come.
Two small fixes came during run 12, one of them to Pebble, so run 14 repeated it with those. Each was run once. Two stages are new, and come just before `committing`. Each begins with every host on Pebble, and with status showing `mirror_attached` for all.

| stage | faults | what must hold |
|---|---|---|
| `killed` | Every host is killed at once, started, and killed again 1.7 s later. The runtime folders stay. | The old program alone rolls every host back, without `--allow-stale`. No replica is stale, and the old release serves. |
| `unpowered` | One host loses power. | The old program refuses, and changes no file. The new one takes the store back without the flag, and the old release serves on it. |

In run 12 one host's first kill came 4 s before the others', by a mistake in the check. That stage passed, and was followed by one as intended, `killed together`. There and in run 14 the first kills fell within 8 ms, and the second within 80 ms.

| promise | verdict | evidence in run 14 |
|---|---|---|
| P1, saved writes survive | held | 26 power losses of a host, among them two blackouts and one of a majority, and two kills of every host. 81,065 read-backs, of every key from all five replicas. Equal checksums in all 16 groups. |
| P2, linearizable | held | An order was found for all 13,875 objects. |
| P3, features wait | held | 83,357 `MSET`s were refused without a trace, none passed while a voter was cut off, and 2,598 passed later. |
| P4, one complete backend | held, as far as clients see | Hosts switched both ways among the faults. None was aimed at a switch. |
| P5, one election | held | 1.08 s at most with one replica hit, and 1.12 s with two frozen. |
| P6, the way back | held | `rollout back` reached v1 and flat with no rollback by hand, and was refused after the commit. |
| P6, the old program alone after a crash | held | Status showed the mirror attached about 0.5 s before each kill. All five rollbacks succeeded, as did run 12's ten, each in under 0.8 s. All 17 replicas of each host stayed proven. No host had a peer on Pebble to refill from. |
| P6, after a power loss | held | The old program refused, and the new one went back. The replicas started as unproven, as after any reboot. |
| P7, old and empty disks catch up before they count | held | Ten missing volumes, a wiped disk and a restored one gave no wrong answer. |
| P7, by themselves | held, within a minority | The driver now waited at host 1 while that ran beneath its volume, and no host stayed down. Both rolling reboots of all five hosts ended in `host vouch` on the three that status named. |
| P8, retries count once | held | 339,486 writes with an id, and 87,986 deliberate repeats. |
| Beyond a minority of new stores, a host waits and status names the command | held | The third host waited in both rolling reboots. In run 13, accepting the stores that status named healed the fleet. |
| A second process under one id, or a stranger, does no harm | held | No answer was wrong. All five hosts reported the stranger, and the longest pause was 99 ms. |
| A serving group is not recovered | held | All 51 attempts were refused. |
| Status is not healthy when the fleet is not | held | It failed at all 12 moments at which it had to. |

- **The checker can fail.** At 9eb669c the control with `--trust-disk` gave 3,627 findings, among them 2,986 objects that no order explains. The new stages had no control.
- **Advice that misleads.** Once in run 12, a second after the fleet had come back healthy, status said that one group's leader did not answer, and to mend the route to its admin port. No route was cut. Leadership was probably moving.
- **The operator's script was reviewed** (e663655). For wrong answers it is as strict as before, and stricter than the promises, since it vouches for whichever host status names. Stages that replace a minority of the stores must still heal with no command.
  It is as strict as [the runbook](../../../docs/operating/hosts.md#mounting-a-volume-that-was-missing), but it allows `host vouch`, which the README's seventh promise does not mention. It would also let a needless `vouch` pass in a `-volumes` stage, and takes any failure of `group recover` for a refusal.
  So the logs were read too: run 13 needed no `vouch`, and every recovery said `refused`.
- **Not checked.** All that runs 10 and 11 left out. A kill while a mirror is detached, or during a start; `--allow-stale` and undoing it; a slow or failing mirror; a power loss just after a rollback. The old program was built from the same commit as the new. One change to the engine came after run 14: with 11d61d6, a founder reports which store it waits for.

## Runs 15 to 17: after the last fixes

Another person who wrote none of Afloat repeated runs 14 and 13 as runs 15 and 16, with every stage and the same timetable, load, limits and seed. By then 11d61d6 had come, and a fix to the check that Pebble's backend makes when it opens.
That fix was rewritten meanwhile (4d5be86), so run 17 repeated `mixed`, `killed` and `committing` with it. For lack of time it left out both `-volumes` stages, `twin`, `stranger`, `needless` and `unpowered`. Each was run once.

- **Run 15 gave every promise the verdict that run 14 did.** An order was found for all 14,178 objects, 83,175 read-backs agreed, and checksums were equal. All 51 needless recoveries were refused. Both rolling reboots again ended in `host vouch` on the three hosts that status named.
- **In runs 15 and 17 the old program alone took all five killed hosts back,** with no stale replica. Run 17 needed no `vouch` or `accept`.
- **With several replicas hit,** the longest pause was 21.1 s, in run 15 while most volumes were missing. Run 17's split cost 9.3 s against run 15's 7.1 s, since a group stopped as soon as it began. Probably the wiped host was still refilling.
- **The checker can fail.** At 113bd41 the control with `--trust-disk` gave 3,928 findings, among them objects that no order explains.
- **Not checked.** All that run 14 left out. Nothing shows that Pebble had rewritten a value file, so these runs show that the fix broke nothing, not that it works.

## Runs 18 to 20: vouching, impaired leaders and overload

Another person who wrote none of Afloat repeated runs 15 and 16 as runs 18 and 19, with every stage and the same timetable, load, limits and seed. Each was run once.
By then `host vouch`, the note of the mirror's last batch, Pebble's lock, the admission of snapshots and the disk budget had changed.

- **Run 18 gave every promise the verdict that run 14 did.** An order was found for all 15,440 objects, 90,965 read-backs agreed, and checksums were equal. All 51 needless recoveries were refused. The longest pause with several replicas hit was 22.4 s, while most volumes were missing.
- **One vouching was enough.** Both rolling reboots ended in one `host vouch` on each of the three hosts that status named. Run 19 needed only `host accept`.
- **The old program alone took all five killed hosts back,** with no stale replica. After a power loss it refused, and the new one went back.
- **The checker can fail.** The control with `--trust-disk` gave 3,236 findings, among them 106 objects that no order explains.
- **Not checked.** All that run 14 left out. Nobody vouched before status asked, no disk was short of room, and no second Pebble opened a store. Nothing shows that a kill fell between a batch's two writes. 09f3761, which changes vouching, came after these runs.

Run 20 is new. Its fleet is on v2 and Pebble, with the mirror. Each fault hits another host, which leads some groups when it begins, and no group may pause for 2 s.

| stage | faults | longest pause |
|---|---|---:|
| `flapping-freeze` | A host stands still twelve times for 0.15 s, four times for 0.8 s and three times for 1.3 s, and runs for 0.05 s between. | 0.73 s |
| `flapping-link` | A host is cut off from its peers seven times, for 0.3 to 1.3 s, with about 0.3 s between. | 0.26 s |
| `slow-disk`, `stalled-disk` | A host's disk is capped at 100 operations a second for 10 s, and then another's at 10. A sync takes about nine. | 0.09 s |
| `silent-power-loss` | A host is cut off, loses power, and returns after 8 s. | 0.66 s |
| `overload` | Each host may send its peers 40 Mbit/s. For 20 s, half of the groups get 40 more writes of 64 KiB a second each, whatever the answers: over three times what the links can carry. | 1.41 s |

In `overload` there must also be no election, not even a handover. Every command must be done, redirected, or refused with the `TRYAGAIN` that names overload, within the client's 4 s, and some must be refused.
**That stage failed.** There were two `no_progress` elections and two handovers, and 94 commands got no reply, 24 of them in groups that were not flooded. No answer was wrong. Of the flood's 6,400 writes, 1,057 were done and the rest refused.
Overload was [known to cause elections](../../../docs/reference/known-issues.md#overload) at that commit. A group's pace is shown but not judged, and a flapping host may stop leading after its first long fault.

## From run 21: the new failure detector and admission windows

Another person who wrote none of Afloat repeated runs 20, 18 and 19 as runs 21, 22 and 23, with every stage and the same timetable, load, limits and seed. Each was run once.

- **Runs 22 and 23 gave every promise the verdict that runs 18 and 19 did.** All 51 needless recoveries were refused, and the old program alone took all five killed hosts back. The control gave 3,947 findings, among them 98 objects that no order explains.
- **Impaired leaders passed.** In run 21 the longest pauses were 0.66 s with a flapping freeze, 0.23 s with a flapping link, 0.11 s with a capped disk and 0.84 s with a silent power loss.
- **Overload failed, and by more than in run 20.** No answer was wrong.

The overload was then run alone, on fresh fleets, to find the cause and to try mends. This table has every attempt, and all failed.

| run | commit | largest packet, bytes | elections: `no_progress`, `timeout`, `handover` | longest pause | timed out or `UNKNOWN` | connections closed as silent | flood writes done, of 6,400 |
|---|---|---:|---|---:|---:|---:|---:|
| 20 | f043a20, the old detector | 60,000 | 2, 0, 2 | 1.41 s | 31 | not counted | 1,057 |
| 21 | 33e1ab7 | 60,000 | 57, 14, 4 | 5.69 s | 231 | 11 | 1,060 |
| alone | 33e1ab7 | 60,000 | 34, 5, 8 | 7.13 s | about 350 | 24 | 1,017 |
| alone | with mends A and B | 60,000 | none | 4.15 s | 123 | 20 | 1,260 |
| alone | the same again | 60,000 | 16, 10, 7 | 4.58 s | 153 | 14 | 1,075 |
| alone | with B and C | 60,000 | 40, 3, 12 | 3.63 s | 131 | 18 | 1,163 |
| alone | with A, B and C | 60,000 | 15, 14, 5 | 5.44 s | 149 | 20 | 1,048 |
| alone | 33e1ab7 | 9,000 | none | 1.94 s | 41 | 0 | 1,617 |
| alone | with A, B and C | 9,000 | none | 1.46 s | 21 | 0 | 1,513 |
| 24 | 81b92f4, which has A and B | 60,000 | 9, 8, 3 | 7.38 s | 188 | 13 | 1,430 |

With A, short silences of one connection do not add up while another is heard. With B, TCP retransmits on a thin connection without backing off. With C, the window of large writes is smaller. The attempts are few, and vary widely.

- **The capped link drops packets.** Its queue holds about 100 ms, which is some eight packets of 60,000 bytes. At 33e1ab7 the kernel's counters showed that 37% of the data lanes' bytes were retransmissions, and 25% of the control lanes'.
  One retransmission timeout in a hundred was over 2 s, so connections between sound hosts fell silent. That the detector then called for the elections is inferred, since hosts do not log its verdicts.
- **Smaller packets ended the elections, but not the timeouts.** Those attempts explain the failure, and do not replace the stage. Packets of 1,500 bytes were not tried.
- **The stage has a mistake of its own.** A client learns only at its next command that an idle connection broke when a host restarted in an earlier stage. That command fails at once, and counts as one with no reply.
  The table leaves out such failures, which took under 0.1 s: 63 of run 20's 94, 46 of run 21's 277, and 59 of run 24's 247. The stage was not changed, and it fails without them too. It can hardly pass until the recorder drops such connections first.

After more fixes, runs 24 to 26 repeated all three at 81b92f4. Three further fixes came meanwhile, so runs 27 and 28 repeated runs 25 and 26 at 30ade28. Each was run once, with nothing changed.

| promise | verdict | evidence in run 27, unless another is named |
|---|---|---|
| P1, saved writes survive | held | 76,100 read-backs agreed, and checksums were equal in all 16 groups. |
| P2, linearizable | held | An order was found for all 13,155 objects, and for all 12,764 of run 24. |
| P3, features wait | held | 73,029 `MSET`s were refused without a trace, none passed while a voter was cut off, and 2,526 passed later. |
| P4, one complete backend | held, as far as clients see | Hosts switched both ways among the faults. None was aimed at a switch. |
| P5, one election | held | The longest pause was 1.04 s with one replica hit, and 0.67 s with run 24's impaired leaders. |
| P6, the way back | held | `rollout back` reached v1 and flat, and the old program alone took all five killed hosts back. |
| P7, old and empty disks catch up before they count | held | No answer was wrong. Both rolling reboots ended in one `host vouch` on each of three hosts, and run 28 needed only `host accept`. |
| P8, retries count once | held | There were 298,682 writes with an id, and 77,327 deliberate repeats. |
| A serving group is not recovered | held | All 51 attempts were refused. |
| Overload causes no election, and what is admitted finishes | **broken** | Run 24 had fewer elections than run 21, but a longer pause. |

- **The checker can fail.** At 81b92f4 the control gave 3,958 findings, among them 96 objects that no order explains.
- **Not checked.** All that run 18 left out. Run 24's stages and the control were not repeated at 30ade28. No stage has a stale take-up, a lost value file, a needed recovery or a change of members, so these runs show that the fixes to those broke nothing, not that they work.
  f0807bc, which concerns a mirror's write that waits for space, came after these runs.

## Repeating it

It takes about eighteen minutes. Put `afloat`, `afloat-v1`, `witness` (`go build -o bin/witness ./internal/witness/cmd`) and `ambush` (likewise) in one folder on each machine, with a cluster file.
The recording machine needs `jq`. The scripts say what their parameters are. Power, pauses and partitions are up to your own machines' controls.

```sh
host.sh    BIN cluster.json ID DISK SPARE LOGS start       # on each host; later: copy, kill wipe start, reboot restore start, together kill, old-take-back start, aim await, and so on
operate.sh BIN cluster.json RESULTS init
operate.sh BIN cluster.json RESULTS record HOST:PORT SEED
operate.sh BIN cluster.json RESULTS begin v1               # then the faults; `mark many v1` before the split
operate.sh BIN cluster.json RESULTS end v1                 # and so on; in `committing`, `mark features` just before the first heal
operate.sh BIN cluster.json RESULTS unwell TEXT            # at any moment when status must fail
operate.sh BIN cluster.json RESULTS leads ID               # before a fault that is meant for a leader
operate.sh BIN cluster.json RESULTS settle                 # then cap the links between hosts, but not the recorder's
operate.sh BIN cluster.json RESULTS overload 20
operate.sh BIN cluster.json RESULTS check
```

## What it does not cover

- One shape, with 50 MiB of values a host, and no TLS, bolt, change of members, repair, rebalancing, hung disk, or flipped bit. The only overload is that of the network.
- A missing volume is a folder that was moved away, and a copied store runs on the same machine.
- Only the switch has faults aimed at it, and only since run 4. Few met a copy (the last lines of each run; those of run 2 miss most blackouts).
- The machines' power loss keeps whatever was written past the page cache, so a missing sync of those pages would not show. Nor is it known that a power loss fell inside such a write.
- The capped disks were meant to make writes gather, and absences to make catch-up wait for the budget. Nothing shows how often either happened, and the caps slowed the clients little.
- It sees answers, not causes. It cannot tell that checksums were compared, that a stale replica cast a vote which changed nothing, or that a host which went back kept its own data and did not refill from its peers.
- The histories are too large to keep here (108 MB, compressed, for run 1).

## What it showed of each promise

This is of run 8, at accb8ac, unless another is named.

**P1.** Nothing was lost in 90 power losses of a host, seven blackouts among them. 1,890 of the writes had 200 to 400 KiB.
Every written key was read back from all five replicas, and the replicas of each group had equal checksums.

**P2.** Porcupine found an order for all 1,432,768 answers, with clients that kept asking cut-off, frozen and restored hosts. Wall clocks were stepped by an hour in run 7.

**P3.** 71,496 `MSET`s were refused, and none left a trace. None passed in the 6 s that a commit ran with one voter of each group cut off. 22,843 passed later, each whole.

**P4.** All ten hosts lost power together inside a switch to flat, half of them just before `STORE` was replaced and half just after. Each finished its switch by itself, and all ten later passed `storage verify`.
That was before dual-writing. A switch to Pebble had such a fault aimed at it only up to run 5, before Pebble's present layout. No copy was spoiled on purpose, so that a mismatch blocks the switch rests on the tests above.

**P5.** The longest pause of any group was 1.11 s, with an election timeout of 1 s, and with two of five frozen 1.07 s. In a rollout without faults it was 94 ms. Pauses on slow disks and on a lossy network were not held to a limit.
In run 24 a flapping leader cost 0.67 s, and one on a capped disk 0.08 s. An overloaded network paused a group for 7.4 s. Slow state machines were not checked.
The check's logs are short. On [300 machines](../../runs/scale-4-three-hundred-machines.md) one group paused for 12.5 s; the likely causes [are mended](../../design/judging-the-path.md), and that run was not repeated.

**P6.** A rollback that met the full set of faults brought the fleet to v1 and flat, with no remedy but running it again. After the commit it was refused.
Four hosts had gone back offline before it, two by each release's program, and two of the four after a power loss and on a full disk.
In run 14 all five hosts were killed at once on Pebble, twice, and the old program alone took every one back, with no stale replica and no write lost. After a power loss that build refused, and the new program went back.

**P7.** 8 wiped and 8 restored disks healed with no command. Two wiped ones were put where their vote could lose saved writes, as were two stores whose copies had run meanwhile, and in run 9, at the same commit, two restored ones. None was lost.
(Six more met a split in which some or all groups [had stopped already](#results).) Hosts took up missing volumes again when those returned, on two, eight and all ten hosts. In run 6 the eight had stopped the directory until it was mended by hand.
That was before stores had to be accepted. In run 14 a wiped and a restored disk healed with no command. When all five hosts had rebooted without their volumes, and those returned, the fleet needed `host vouch` on three, as status said.
In run 13 the third of three new disks waited for `host accept`. With `--trust-disk`, at 9eb669c, a restored disk gave wrong answers on 2,986 objects.

**P8.** 391,177 writes with an id each took effect once. 100,642 deliberate repeats got their first answer, some of them after the whole rollout. The table never filled, and the library's sessions were not checked.

| other promise | checked |
|---|---|
| "Not applied" means that it never takes effect. | for `MOVED`, `FEATURE`, `CLUSTERDOWN`, six `TRYAGAIN`s, and `ERR` in a pipeline; for `DISKFULL` in run 7 |
| A pipeline's commands for one slot take effect in order, and none after a failure. | 55,907 answers, and 87 `UNKNOWN`s; not a connection that is used again after a failure |
| An operator's command can be run again, whatever went wrong. A restart command that was cut off may need `--forget-commands`. | yes, without restart commands; an earlier run found the needless halt that the second test now holds |
| After a blackout, all five serve, or three that are vouched for. | three that were vouched for in run 14 |
| A host carries out a migration across crashes, and a failing mirror never stops the authority. | the first only |
| A planned stop answers every command that it has read. | no: a broken connection is always allowed |
| Overload is refused, within bounded memory. | in run 24 most was refused, but 188 commands timed out or ended in `UNKNOWN`; not the memory |
| A full disk never costs the host, and only a group without room on a quorum refuses writes. | with one and three zones filled, and restarted so; kept full only in run 7; not that `DEL` always works |
| `afloat status` exits with 1 while the fleet is unhealthy, and `group checksum` compares replicas. | status in one outage, and after every stage; only equal replicas |
| Only `afloat init` founds a fleet, and hosts without their volumes wait. | with eight volumes missing, when `init` refused, and with all ten missing after a blackout |
| A group that is serving within reach is not recovered, nor is a replica while one that has or has seen a newer log answers. | the first only, 51 times in run 14 |
| Groups serve while the directory is down. | in run 6, by accident, for six minutes; not a restart meanwhile |
| There is no flag day: hosts of both releases serve together, each pair in its best dialect. | the serving, forward and back; not which dialect was spoken |
| In the library, any host takes a write and a linearizable read. | reads only: `kv` answers a lone write on a settled follower with `MOVED` |
| `kv` speaks the Redis protocol in cluster mode. | only with the checker's own client |
