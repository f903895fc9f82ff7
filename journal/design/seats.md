# Seats: which store is a voter's own

## The problem
Standings tell how far one disk can be trusted. They cannot tell whether the host has made promises from *another* disk. Four detectors had been added to guess that: claims and tenants in tmpfs, eras in the
handshake, and a wait of five election timeouts before a host without its volume was refilled. Tests by outsiders broke each of them.

- Five machines rebooted one at a time without their volumes, and then together with them. A balance of 150 read 100, and status was healthy. All evidence of a missing volume was in tmpfs, and mounts fail at reboots.
- A host ran on a new, empty machine, and its first machine returned with its mark. It outvoted five acknowledged writes, since eras caught only byte copies.
- Copies of three volumes shook hands with the cluster for 150 ms. Eras then declared the three originals outlived, which ended the group.

## Options
| | what it costs | verdict |
|---|---|---|
| Another detector, such as a marker beneath the mount | It sits on one of the two disks, and so shares their fate. | Rejected without building it. |
| An explicit format command, as TigerBeetle has | Every dead disk waits for an operator. It still needs records in the log, for a formatted disk that returns. | It holds in the model, and is the fallback. |
| Records in the log, and no limit | Histories never conflict, but a group can move wholly to the disks beneath. It was stuck in 15,578 of 100,000 schedules. | Refuted. |
| Records in the log, and a majority on accepted stores | One command for each new disk, needed only before a second (of three) or third (of five) disk is replaced. | Chosen. |

[The model's entry](../testing/seats-model.md) has the weaker rules that it refuted. The extended model and the engine were written side by side, and the engine did not land until the model had given its verdict.

## Decisions made while building it
- **A stale replica shows no seat.** The store already lowers standings when a disk misses its mark, is imported or is taken up stale. With this rule none of those paths needs to know of seats.
- **The records are in the snapshot's header, and Rejoin and Accept entries are listed in the replica's state**, like membership entries. So a start reads no log. That list needed a bound, and
  `maxChanges` is the one threshold that this change adds. It removes `VolumeTime` and `maxErasOfAPeer`, and the repair in `watch` for a Rejoin that a snapshot had skipped.
- **A change of voters that would lose the accepted majority fails, and does not wait.** A call that hangs cannot say which command to run. `Host.Accept` returns only when the host's groups know, so that the next call does not race it.
- **An imported store is not accepted.** It is tempting, since an operator made it by a command. But a restore drill beside a live fleet could then take a majority of the seats, and be thrown away.
- **A recovered replica's seat is accepted, and its store is not.** The operator chose it for that group alone.
- **Strangers are listed, and never counted.** The old rule stopped a replica once strangers were half as many as its voters, so that a second history would stop itself. It let any cluster of the same name stop a healthy
  one. Now two histories both serve, and both say so. That is worse for a host that was wrongly founded again, and the documents forbid that.

## Wrong guesses
- We first let a replica campaign only if its own log did not make it stale. The model found a group stuck: the only replica with the newest log had an uncommitted Rejoin for its own replacement. It now
  campaigns by its durable standing, and does not count its own vote.
- The old tests expected an original to stop when its copy had run. It is now only unproven, and needs no restart.
- A start first lowered the standings of an old copy, and then took its acceptance away. The first step takes a sync number, which brought a copy that was one write behind level with its mark. If the start then failed, the next one
  trusted that copy, and the right disk came back stale. A test that fails each step of a start found it. The copy now loses its acceptance, and its claim to the mark, first.

## What it costs
A reply carries two more positions: 32 bytes in dialect v1, and in dialect v2 nothing when they repeat and about four bytes when they do not.

## A seat that could not be committed
A leader used to give a stale replica a new seat even if it knew of no quorum. That ends the old seat at once. So when an operator mounted a volume too soon, and then unmounted it,
both of that host's stores were stale, and only a forced recovery helped. A new seat now waits until the leader knows of a quorum. That only leaves out entries, so the model's safety covers it.

## A vouching takes a record as its proof
At first a vouched ticket had a flag, and passed the check of its proof against any record, even one that a byte copy got later. The model lost a write that way in eleven steps.
Now each pre-vote carries the candidate's record for the voter, and a vouching takes as its proof the record in the newest log that the replica knows of. It covers that one record, and no other.

The flag remains, but passes nothing. A store that was vouched for may be a copy, whose original has the same proof and still has its mark. So the flag asks for a Rejoin,
which the leader appends once the other voters are a quorum. Until they all have it, the original and a voter that lags could elect a leader, and no rule can prevent that:
those two have seen nothing of the move.

| other mends | why not |
|---|---|
| Cover every record up to a position | A deposed leader's Rejoin can be committed later. |
| Delete the flag | It was built. The original of a moved store could lose writes at any later time. |
| Take the record in the replica's own log | A candidate may hold a Rejoin that the replica never got. 158 of 100,000 schedules stuck. |

The price is a second vouching if the first came before the candidates had asked, or if it suited a candidate that has since gone. Status then calls the replica unproven again.
The simulator's operator may vouch once at any time, and once more after two election timeouts without a leader. The group must then heal.
