# The simulator: an observer outside the code, and what it found

**Problem.** The core and the replica layer had never run under faults. [docs/simulator.md](../../docs/internals/simulator.md) says what
was built; this is why, and what happened. The machine was a 32-core Xeon VM with Go 1.26, shared and overloaded, so times are rough.

## Decisions

- **Watch from outside.** The observer uses messages, acknowledged batches, applied commands and `Status`. It reads none of
  the core's state, so it does not share the core's mistakes. The only addition to production code is `Shard.Usage`, for leaks.
- **Keep every entry ever seen, as a tree.** Each knows its predecessor, membership, level and who has synced it. Log Matching,
  "a majority had synced it" and "every voter had pinned it" then cost a lookup, where comparing logs would cost a scan at each step.
- **A command names its attempt.** A retry has the same request id and other bytes, so "not applied" is held to the very call.
- **Porcupine is told what became of unanswered writes**: left out if no replica applied them, else given their real result.
  It judges order in real time; that writes run once and replicas agree is checked directly.
- **Check rules, not only outcomes.** See the planted bugs below.

A seed costs about 20 to 25 ms of CPU (10,000 took 239 CPU-seconds under the profiler). The profile is flat, but for `Status`
growing its members, which was 28% of all allocation and is fixed.

## Bugs found

A seed means one run only on its commit.

| seed, commit | what happened | cause | fix |
|---|---|---|---|
| 32406, 0659531 | no leader, after 740 terms in 40 s | A candidate took the last leader for dead. If that vote was needed and took over 20 ms, it called the election split and stood again. | a0b69f1 |
| 8274 and 8689, 2bf563e | a replica outlived its membership | A learner was invited on an entry that was then lost. It disbelieved "removed" until the log had grown as long again. | 033b3de |
| 174811, d19e13d | a removed voter campaigned for ever | All the voters that it knew were gone too, and it never asked the learner that now led. | 770d688 |
| 344133, a98071c | two candidates split the vote in every term | Two of five were gone, and the link took 80 ms. Ranks were 20 ms apart, or equal where two replicas remembered different last leaders, and nothing is random, so each round repeated the last. Now the order is common and spreads after a failure. The fix changes the seed's run, so it was also checked by turning it on only once the livelock had begun. | `election.go` |
| 654812, f768891 | a replica deleted itself before its removal was committed | It had been removed and added again, and was now proposing its own removal. With itself gone from its latest membership it no longer knew when it had joined, and took the old news for new. No write was lost, but the group lost a voter. | `membership.go` |
| 787592 and 820387, f768891 | a removed learner stayed for ever | The entry that added it again was never committed, and lay beyond the group's log. News of a removal now carries its term. | `membership.go` |
| 3274, just after 2bf563e | a false mismatch stopped a mirror | A start lowered standings and died before it cleared `inStep`. The next expected the lowered records in the mirror. | 95a60e2 |

None lost data or gave a wrong answer. I had expected many more, and so doubted the checks: hence the planted bugs.

A fix to the protocol changes the run of its seed, so each of the three in `internal/raft` has a scripted test instead.

## Sweeps

| commit | `afloat sim --keep-going`, from seed 1 | result |
|---|---|---|
| d19e13d | 262,157 seeds in 23 minutes, stopped for lack of time | one failure: 174811, above |
| a98071c | seeds 1 to about 344,000 | one failure: 344133, above |
| f768891 | 1,000,000 seeds | seven failures, all of progress: the three above, and four of a wrong check (3e0bd76) |
| **3e0bd76** | **seeds 1 to 1,000,000** | **all pass** |
| 750e4f0 | `--seeds 10000` | all passed |

The two millions ran as `afloat sim --first N --seeds 50000 --keep-going` on each of twenty 8-core virtual machines, and took 78 to 132 s on each.
The bugs after the first 10,000 seeds came at a few in a million, so the short run in `make test` would not have found them.

## Failures that were the simulator's own

Each was traced to its cause, mended, and the same seed run again. No fault was weakened. A review found four of the
checks mended too far, and 02d2587 tightened them.

| seeds | the mistake | commit |
|---|---|---|
| 5310, 6377 | It held a restored disk to a batch that was synced and never acknowledged. | 321a79b |
| 1447 and twelve more | An injected EIO during verification is a mismatch by design. | 321a79b |
| 4523, 8536, 14035 | A leader can send entries whose predecessor it has neither sent nor synced, even from a term that lasted one round. | 321a79b, abfc8be |
| 7179 | The operator vouched only by the unproven replica's own, outdated configuration. | 321a79b |
| 29295 | Damage kept a synced entry from being read back, and so from being counted. | 321a79b |
| 21983, 651, 27823, 37902, 2510 | The last probes began while a delayed message, a restart, a stall or a repeat was still under way. | 321a79b, abfc8be, 95fd47f, d19e13d |
| 41263 | It missed the last commit of a leader that was removed in the same round. | f31e21e |

## Planted bugs

I changed one line of production code at a time, 27 times, and ran seeds from 1 to 2,000. Twenty were caught, most within the
first 50 seeds. The slowest were a switch without its proof (794), a replayed forward (233) and two changes at once (187).

Seven got past. Each broke a rule that only costs an answer in a long coincidence, so I had the observer check four of those rules themselves:

| planted bug | now caught by seed |
|---|---|
| a vote is repeated | 1 |
| a replica is proven before its Rejoin is committed | 2 |
| a change before the leader's first commit | 8 |
| a late completion marks replaced entries as synced | 352, once a sync's completion could overlap later rounds |
| a learner is promoted without the pin | 1,894, with no new check, on a later commit |
| an unproven voter counts without having answered the pre-vote | **not caught** |
| a vote need not name the candidate's boot | **not caught** |

The scripted scenarios in `internal/raft` catch the last two.

**A real miss.** The deadlock fixed in 0c44a81, in which a learner with the newest log blocks every election while one host is dead, was not
found here. Progress was only demanded once every host was back, so I added the phase in which one stays down. With that fix undone,
20,000 seeds still do not reach it. Its scripted test does.

## Small limits, ordeals and disasters

**Problem.** A review planted 13 bugs, and 8 survived. A run writes a few kilobytes, so it never met a limit of production; it never
recovered or refounded a group; and it demanded progress only within 40 s.

**Choices.**
- Sizes are fields of `raft.Limits`, and each seed shrinks some. For snapshots, real chunks of 1 MiB were affordable in one seed of 200, and
  4,000 seeds sent a second one only 3 times. So the size of a chunk *on the wire* became a limit, and the same seeds then sent a fourth chunk 1,060 times.
- The readers before a switch take turns when the store is driven step by step. That alone proves nothing, since a sound mirror passes any
  verification. So a mirror now sometimes stores the wrong thing under a good checksum.
- The ordeal and the disasters come after the calm, and not in the storm, because each needs to know that nothing else is wrong. The price is that
  a recovery meets only crashes, and no lost or late messages.

**Bugs in the product.** Each but the second has a scripted test, which fails without its fix. The second is met by the disaster, in about 3 seeds of 100.

| what happened | cause |
|---|---|
| A leader appended 5,000 Rejoin entries in a few seconds. | A follower that had not yet synced its snapshot answered each offer. The leader took that for the end of the install, and started again, once a round trip. |
| With every volume missing, a group was founded again, empty. | A founder looked at its marks when it was called, but not when another founder asked it to join. One rebooted founder was enough. |
| A founding never ended. | A candidate stopped telling its incarnation to a founder that had granted its pre-vote. That one then lost its disk, and drew another. |
| A founding never ended, or a founder stopped with "two histories". | A disk came back that had agreed to an incarnation which lost. Only a replica that had agreed to nothing could give way. |
| A replica with two bad sectors was never repaired. | It mended the earlier damage first, with a snapshot of its own, which it could not take before it had replayed past the later. |

The ordeal found what the review had (flapping, large packets, a slow or hung state machine, restoring), and two things more: a host in a crash loop can
spoil one election after another, and a leader with a stalled disk stops its group for good if a follower needs a snapshot from it.
With two of five silent it found no second election, though the review saw some on real processes.

**Failures that were the simulator's own.**

| the mistake | now |
|---|---|
| 31 of the first 4,000 seeds did not heal in 40 s. Two of those traced were the flood of Rejoin entries. Most had drawn one entry a batch and a sync of 150 ms. | The 40 s stand. A batch is at least what the storm writes in one round trip, and `PutOffBytes` is at most `ApplyBytes`, as in production. |
| With room for only two writes on a host, the ordeal's clients starved each other. | Those seeds have no ordeal. |
| A step that the storm had slowed, or a message on its way, outlasted the calm. | An ordeal or a disaster waits for them. |
| A volume that came back, after its host had run only stale replicas, was thought to have lost something. | A proven replica must equal the last that made promises, on whichever disk. |
| The operator vouched for an old disk, because its group had been dissolved. | Such a disk stays suspect. |
| An offline rollback lost a batch that was synced and never acknowledged. | It may: the mirror is complete if it has all that was acknowledged. |

**Can the new checks fail?** I planted 14 bugs of my own choosing, one at a time, and ran seeds from 1 to 2,000.

| planted bug | caught by seed |
|---|---|
| a session is evicted unnoticed; so is one record | 7; 4 |
| a reused id gets the first answer; an `After` in the future is taken | 22; 15 |
| an error of `Restore` is ignored; of writing a snapshot | 8; 8 |
| verification skips entries; the parallel readers do; it ignores votes | 30; 174; 3 |
| messages of another founding are taken; a sole founder asks nobody | 24; 162 |
| `Recover` ignores a leader; a replaced replica is not set aside | 9; 9 |
| a chunk is taken out of order | not caught: the snapshot's checksum fails, and it is pulled again |

## Connections, volumes and second machines

**Problem.** A host was one machine with one disk, and messages needed no connection. So the simulator could not produce what a review found by hand:
acknowledged writes were lost when volumes missed a reboot, and when a replaced machine came back.

**Choices.**
- A connection decides only whether a message leaves, and for which machine. After that the message may still be lost, repeated or late. Real connections
  are kinder, but modelling their order would have taken faults away.
- Each disk has a record of its own, so a volume that returns must hold all that it ever synced. Before, it was excused as a restored backup.
- The observer ignores tickets when it counts a quorum. It maps each boot to the store that the process really ran on, and so cannot share a mistake in the engine's matching.
- A breach of the rule on seats fails a run only at its end. Failing at once would show that the rule was broken, and never that it is needed.
- In the storm a stranger is only a handshake, since nothing gets further. A whole second cluster, with replicas, is in one of the disasters.
- I first gave these faults to as many seeds as any other. But no disk may be lost while most hosts are away, and a founding in a storm may take all of it, so
  replaced entries and flipped bits fell to about a half. Now a quarter of the seeds have absences, besides those that focus on them, and most storms wait for the founding.

**Does it find the losses by itself?** Seeds 1 to 10,000, with `afloat-lab sim --seeds 10000 --keep-going`. "Lost" counts seeds in which a committed entry was dropped or replaced.

| engine | seeds that fail | lost | of those: missing volumes; a second machine; both | first seeds of each |
|---|---|---|---|---|
| 65a2d14, with an earlier draft of the simulator, and no eras in the handshake | 616 | 23 | 9; 4; 10 | 975; 3868; 196 |
| b2322ab with `mutants/seat-rule-off.patch` | 1,342 | 29 | 19; 7; 3 | 250; 50; 51 |
| with `seat-no-records.patch` | 756 | 25 | 12; 9; 4 | 250; 50; 51 |
| with `seat-no-limit.patch` | 753 | 0, and 81 are stuck | | |

**Bugs in the new engine.** All were found within its first hour.

| what happened | cause | fix |
|---|---|---|
| A host panicked in a founding's second attempt. | The beat had listed the replicas before the proposer deleted one. | 7d47b88 |
| `Create` never returned on a host without replicas. | Its scheduler had no places yet. | 7d0d8c5 |
| A shard spun until it had no memory left. | A write that was held before the group's first commit looked ready, and was not. | 57fb086 |
| A new seat waited for a beat. | An Accept for a later peer made room for it. | ed427a8 |
| About one founding in 500 was stuck for good. | A founder on the disk beneath its volume said "absent", and the proposer deleted the others' replicas. | eaadb95 |
| A state machine's files were set aside whenever its store was refilled. | The empty replica took them for being ahead of an import. | d0035c7 |
| A committed group was stuck for good. | A proposer kept an "absent" from before a second process with its id founded the group. | c1e5baa |

**Checks that were wrong.**

| the mistake | now |
|---|---|
| Seed 5063799 at 65a2d14 took a stale disk with the same log for the one that had been taken away. | Only a disk that is not stale can be that one. |
| Seed 220982 at 621737f probed while a step that the storm had slowed was still running. | The probes wait for those, as they do for late messages. |
| An answer of "too old" counted as a completed write in an ordeal. | It does not. A seed then paused for 2.02 election timeouts, because the ordeal's own writes crowded each other out of a table of a few records. Ordeals were then given the table's real size, which [hid failures and was undone](changed-checks.md#seats-founding-and-stamps). |
| Seeds 2013013 and 2014943 at b2322ab waited for damage to be found in files that had been put in place for a group in memory. | Only files that a machine opens count. |
| A mirror was taken up stale only in the storm. | The dead host counts as a lost one, so it may happen at any time. |

At e280ded, seeds 2,000,001 to 2,020,000 and 3,000,001 to 3,060,000 all pass.
In earlier sweeps, pauses over the bound under two impairments turned out to be older than the seats, and are [known failures](../../docs/reference/known-issues.md).

## Connections that behave as TCP does

**Problem.** The engine came to count on the transport: a write is sent again only when a loss is reported, and a failing path is found by the
transport's detector. A network that lost single packets and told nobody could neither run that nor test it. The choice above, to leave order out, no longer held.

**Choices.**
- Outside a storm a connection keeps its order, and holds what it cannot send. A storm still does its worst, and reports that as a loss, so safety is tested as before.
- The detector and the choice of lanes are production's. The dials and the watchdog are copied, since the transport's are bound to sockets and goroutines.
- Keepalives are events like any other. A seed takes about 45 ms of CPU where it took 27, and the detectors' beats are a twentieth of that.
- Retransmission has no back-off. A connection that resumes in a gap of 2 ms makes a flapping leader harder to see than TCP would.

**What it found,** in the engine that first had the detector. None was a wrong answer.

| found by | cause |
|---|---|
| a stalled disk while a follower returns | Nothing could be committed without the leader's disk, so no follower seemed to be ahead of it. Then each group found out in turn, behind the shared window. |
| a leader that cannot receive large packets, or anything | The watchdog's keepalives on a second connection broke up the silence. An end that no longer listened went on talking. |
| flapping links | Only the part of a silence beyond the allowance counted. A refused repeat got no answer. An offer that had waited out a cut named a snapshot that was gone. |
| two of five silent | Voters suspect at different times, so the early ones had already stood back once when the vote split. |
| a slow state machine | A lag of a whole election timeout could fall between two samples. |
| the calm | Each report of a loss had a write appended again, 145 times in all. Urgent pulls overtook each other. A candidate quoted no record for a vouching. Writes beneath a restored snapshot were not settled. |

With reports of loss switched off, the searches in `search_test.go` fail under flapping partial cuts. Without the detector's verdict, they also fail when large packets are lost.

## What large sweeps found after that

At first about one seed in 30,000 failed, nearly always for a cause of its own, and most were older than the detector. Any change to the engine makes each seed another run, so every sweep is a fresh sample.
We had taken a few thousand passing seeds for enough. They would have shown none of these.

| sweep | failed |
|---|---|
| 225,000 seeds, on a draft | 5 |
| 330,000 seeds, at 33e1ab7 | 13 |
| 200,000 seeds, after the mends for those | 8 |
| 300,000 seeds, at 81b92f4, after the next mends | 2 |

| what the engine did | cause |
|---|---|
| **It reported the removal of a host that was still a member.** | A deposed leader found nothing to do. A change of members now begins as a read does. An attack then found the same in `Transfer`, and in the fleet's moves. |
| **It removed a host a second time,** just after that was added again. | A late reply made the old boot known again, so a late request counted. A request now says what its sender knew to be committed. |
| It could not undo a stale take-up. | The mirror had one batch that the authority never saved, so the authority passed for an old copy. |
| Its status showed a way back that was gone, or a sound mirror that had failed. | Both went by a report that came a step later. |
| It never repaired its store. | A failing read and the snapshot that would mend it shared one delay, and the read always went first. |
| It never stepped aside for a recovery. | An empty replica was stopped before it was first stored, so it could not be set aside. |
| It kept dead files. | A refused pull began again in every round trip, and a segment whose removal had failed half way was tried as a spare for ever. |
| It campaigned for ever, and did not say why. | The other history had been dissolved, and tombstones were not reported. |
| It paused for just over two timeouts. | The watchdog was quicker than a deaf leader's resignation. A hung leader was given longer, since its only successor had once been slow. |

In seven seeds the observer or the simulated operator was wrong: see [the changed checks](changed-checks.md).

## The sweeps of the mended engine

The aim was 300,000 fresh seeds on one engine. The engine was mended between the sweeps, so each commit is counted by itself.
Each ran as `afloat-lab sim --first N --seeds 5000 --keep-going`.

| engine | seeds | how many | failed |
|---|---|---|---|
| 7de9612, with the observer of [core-51](../bugs/core/core-51-a-ticket-in-the-last-round.md) | 130,000,000 to 130,089,999 | 90,000 | 130046337, by the observer's fault: [core-52](../bugs/core/core-52-a-mirror-kept-beside-damage.md) |
| a82bdf9, with the observer of core-52 | 130,090,000 to 130,159,999 | 70,000 | none |
| 13da382 | 130,160,000 to 130,194,999 | 35,000 | none |
| fea3771 | 130,195,000 to 130,274,999 | 80,000 | none |
| 19a9b94, from 131,060,000 with the observer of core-53 | 131,000,000 to 131,099,999 | 100,000 | 131017846, by the observer's fault: [core-53](../bugs/core/core-53-an-undo-past-two-take-ups.md). 131098366 did not heal: [core-54](../bugs/core/core-54-rot-in-a-founding.md), which is open |
| bb280b8 | 132,000,000 to 132,154,999 | 155,000 | 132010527 and 132096173, by the observer's fault: [core-64](../bugs/core/core-64-the-observer-and-earlier-take-ups.md). 132026808 did not heal: core-54 |
| eafd392, whose engine is the last | 133,000,000 to 133,234,999 | 235,000 | 133045776 and 133054051, by the observer's fault: core-64. 133101652 and 133226501 paused for too long under flapping cuts, as in [pauses-10](../bugs/pauses/pauses-10-cuts-that-change-their-shape.md), and 133226170 in [pauses-17](../bugs/pauses/pauses-17-a-connection-to-a-vanished-machine.md) |

None of these lost a write or gave a wrong answer. Two seeds of earlier sweeps still fail, each for a traced cause: [pauses-15](../bugs/pauses/pauses-15-two-elections.md) and [pauses-16](../bugs/pauses/pauses-16-a-stalled-disk.md).

## Two things that the sweep leaves out

Each is now a search of its own under a seed's storm, so the sweep's seeds draw what they did.

**It never vouches for a copy,** since its copies run beside their originals, or are old. `move_test.go` moves any number of hosts to copies, in another folder or the same, with the mark or without, and vouches for them at once or later.
The observer excuses nothing for a move. 10,000 seeds passed, with 93,000 moves and 18,000 vouchings for copies that were unproven. So did 9,000 that move at any moment, and demand all but healing.
So the procedure lost no write and gave no wrong answer. Moves that come while a `Rejoin` is due can stop a group, which is [core-45](../bugs/core/core-45-a-move-amid-a-rejoin.md). The search that demands healing leaves those out.

**A chunk took no longer than any packet.** That was still so, and the sweep could not have found [pauses-1](../bugs/pauses/pauses-1-snapshot-over-a-narrow-link.md). In `TestSeedsWithNarrowLinksHeal` a chunk takes up to four election timeouts or 2 s, behind those before it.
The two halves of pauses-1 fail 26 and 8 runs in 100. Without them 5,000 seeds pass. Earlier drafts, in 13,000 more, found one bug, which had just been mended: a follower that took a `Rejoin` back undid a vouching (core-5).
Three things are left out there, since each now and then filled the link with unwanted chunks for longer than the calm: answers that overtake their chunks, which TCP does not allow; late repeats, each of which begins a founding again; and chunks of 8 s, of foundings that were given up.

## The wide checks of the models

Two founding checks of `spec/long.txt` were said never to have finished. Three did not finish in the time that there was, and two of those had only minutes: [the models' page](../../test/spec/README.md#seats-founding) has them.
At fa0f4c77 the list gave the expected verdict in five other searches of foundings, in the five with vouchings, and in the one line that must fail. Every line of random schedules did too, at a tenth of its number.
Not run again were the Promela lines and the nine searches of seats without a vouching. Nor were the two searches of foundings with two disks, but for five minutes of one.

## Fleets

`AFLOAT_LONG=1 AFLOAT_HUGE=1 go test ./internal/sim -run 'CostDoes|Thousand' -v -timeout 0`, on abfc8be: five replicas a group, forward, back, forward
and commit, with no faults and about one request a group every four seconds.

| hosts | groups | most replicas a host | most peers a host | messages a host and second, at rest (mean) | took |
|---|---|---|---|---|---|
| 60 | 400 | 34 | 48 | 552 | |
| 600 | 4,000 | 34 | 128 | 545 | 68 s for both, 1.6 GB |
| 1,000 | 40,000 | 200 | 532 | 3,210 | 20 min, 18 GB |

Messages follow a host's replicas, 16 a second for each, and not the fleet. Peers do grow at first, since in a small fleet the same
hosts meet again, but never beyond four for each replica. A host's memory was not measured.
