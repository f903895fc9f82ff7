# The main job of 23a0a9ec (0.1.0) at its limits

**No wrong answer and no lost write** was seen. Finds 1, 2 and 4 are new. Scripts 3 and 5 are the first on real processes for known issues.
Hosts were separate processes with default flags, on ten shared cores, with stores in memory. So trust the comparison with each control more than the times.
The scripts share `fleet.sh`, `starve.py` and `slowdisk.py`.

## 1. `grow` floods the fleet with gossip, and gets slower with every move

This takes no fault, and almost no data.

| fleet | moves | what clients saw |
|---|---|---|
| 153 hosts with certificates and the archiver, five cores, 4,000 to 4,400 groups | 436 of 1,200 in 212 s, falling from 4 a second to 1.4 | The median write rose from 2 to 421 ms. The longest pause was 4 s, with over 2,500 changes of leader. Status found live hosts silent. |
| 40 hosts, four cores, 4,000 to 8,000 | 1,140 of 4,000 in 150 s, falling from 15 a second to 4; 1,179 in a second run | p50 53 ms, p99 465 ms |
| control: `group add` to 8,000 | none; done in 18 s | p50 0.9 ms, p99 28 ms |

I stopped these runs, so **I did not see `grow` end.** It never stalled, and I estimate 20 to 25 minutes for each. Another run, of 150 hosts, made 330 moves in 50 s.
The cost stays. With no client, the 40 hosts sent 561 KiB a second before, and **6,068** afterwards (control: 514 and 806).

- Promises: 166 and 885 still hold to the letter. But an ordinary command caused elections, and pauses beyond one election (9, 76).
- Cause: at each move that it hears of, every host at once sends its **whole list of moves** as JSON to four random hosts, and gets theirs back. It then does so with one host every second, for ever (kv/mover.go:141 to 179).
  `Moves.Merge` sorts both lists each time (route/moves.go:34). So the cost is hosts times moves squared. Gossip took **72%** of the 40 hosts' processors. The 153 held 58,000 descriptors.
- Fix: exchange a digest, and send only what differs. Gossip at most once a second, to a few fixed peers.

## 2. With certificates, a densely packed fleet does not come back from a blackout

150 hosts with 4,000 groups were killed, and restarted as after a reboot. There was no load.

| hosts a core | certificates | outcome |
|---|---|---|
| 50 | no (control) | healthy after **25 s** |
| 50 | yes | **No host answered status** after 184 and 209 s, twice of two. The logs count 191,000 and 282,000 handshakes that timed out. |
| 30 | yes | back after 62 to 71 s, three times; two of those had two dead hosts, whose cells then awaited a vouching |
| 30 | yes, after a repair, rollout and `grow`, with the archiver and two dead hosts | not back after 240 s, once |

Just before the blackout, the same fleet on the same three cores served with a p99 of 98 ms. It takes this packing: with a core for each host I would not expect it.

- Promises: 76, 379 and 707. It resembles a known issue, but handshakes feed it, not elections.
- Cause: if relays bring nothing for 3 s, each host makes **32 new connections a second,** without waiting for earlier ones or backing off (ask_peers.go:260 to 275; also 190 to 197).
  Handshakes then miss their 2 s (internal/transport/limits.go:45), so their work is wasted, and no answer ever ends the asking. They took 44% of the profile of the last row.
- Fix: bound the handshakes in flight, back off when they time out, and give a live relay longer.

## 4. On busy cores the rehearsal calls a sound build hung (new, beside a known issue)

Three hosts held a million small keys in one group. Other programs began to share their cores during `rollout commit`, five to seven on each. Clients had a p99 of 20 ms throughout. After two minutes:

> refused: the next level has failed its rehearsal: hang: its process has not answered in 34.243193236s; roll forward to a mended build, or run `afloat rollout back`

So the operator is told to roll back a sound release.

- Repeats: twice of two. Control: committed in 14 s.
- When those programs began while the forks were still loading, the commit was still in its rehearsal at my limits of 240 and 190 s, twice of two. That is **a known issue's wait,** and `EARLY=1` shows it. With one such program on each core it took 64 s.
- Promises: 420 and 780, which refuse for a fork that hangs.
- Cause: forks run at nice 19. The control fork and the trial share **one deadline of 90 s by the wall clock** (rehearsal/session.go:260, and `advance`). Here the control used over 50 s. The trial got the rest, and a missed deadline is `Hung` (internal/fork/process.go, `ask`).
  It takes a control that needs 45 to 90 s, so another machine may need another `BUSY`.
- Fix: judge a hang by the fork's processor time against the control's. Otherwise say that the host was too busy. Raise a fork's priority when it starves.

## 5. Known: a migration that writes outrun never ends, and keeps promising to

Disks took 40 MiB a second, and clients wrote 22, with no refusal. After 200 s `storage migrate` stood at **22%,** as it had after a minute. It showed a few minutes left all along, and the store had grown to 2 GiB on the other hosts, for 50 MiB of data.
With a quarter of the writes it took 20 s. A second run stood at 30%. Under a heavier flood, five migrations at once and a rollout's canary stalled too, and went on when the flood stopped.

- Promises: 235, and the help of `--pacing-floor`, which "bounds a migration's time".
- Cause, inferred: the copy yields to a log that grows faster than it, and nothing slows the writers.
- Fix: slow admission while a copy loses ground, or say that it cannot end.

## 3. Known: a starved leader is worse than a frozen one

One host of five ran for 2 ms of every 102, under 8,000 requests a second.

| | p99.9 of writes | longest pause of a group |
|---|---|---|
| starved, ten rounds | over 2 s in six; at worst **7.7 s** | at most 1.8 s; 3.4 s in an earlier run |
| frozen (control), five rounds | at most 89 ms | at most 141 ms |

The script's first five rounds passed when judged by pauses alone. I then added the p99.9, and ran five more.
With 1 ms of every 21, or 20 of every 200, it kept its groups for the whole run, with a p99 of 160 to 260 ms. That breaks 18 and 140.
As read, time spent stopped is invisible to internal/starvation, so internal/leadership/cost.go:238 takes each follower to be as slow. **So signals overstate it:** beside a real greedy neighbour, the pause was 1.4 s, once.
Fix: count the event loop's lateness that its own processor time does not explain.

## Without a script

In a commit of 100,000 groups, a host's memory peaked at about **7 GB** in both runs. In the second it was 1.9 before. Reports of all groups took most of the profile. As read, each comparison that fails once asks for whole reports (fleet/checksum.go:144).

## What held

| test | outcome |
|---|---|
| 155 hosts with certificates and the archiver; two dead and repaired, one killed | Forward 95 s, commit 19 s. All 199,026 answers were right. The archive was whole. |
| Ten hosts of 200 MiB, one on a tenth of a core | Forward 65 s, commit 42 s, longest pause 407 ms. A known issue's wait for snapshots did not show. |
| Five hosts with 1,000 groups, all copying on saturated disks, beside a flood | Payments had a p99 of 401 ms, and there was **no election.** During a rollout's first wave under that flood it was 366 ms. |
| Payments: 1.5 million accounts, 30,000 transfers a second, the same program as both releases | Forward 5 s, commit 104 s, slowest transfer 200 ms. All balances were right. |
| 100,000 groups | Switch 17 s, commit 51 s. All groups answered 15 s after a blackout. There were no writes. |

## Not tried

300 hosts; hosts of 0.0.6; gigabytes on a host; a real quota of processor time. As read, a fork that cannot load in ten minutes is left out, so a starved fleet may commit unrehearsed.
