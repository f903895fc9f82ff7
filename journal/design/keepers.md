# Keepers and fences

**The problem.** A host told only the members of its groups how far its store had come, and after a reboot waited for all but one of the fleet. Both halves failed on real processes.
A cell of five that was put back 15 s read 100 after 150 was acknowledged, and status was healthy. And two dead spares of 17 hosts kept a rebooted cell down for good.
A model with uncommitted entries also found a loss inside the fault model: two old disks of five, beside a removal that only a deposed leader had.

## What was built

| rule | what it ends | where |
|---|---|---|
| A voter becomes a learner before it is removed. | the uncommitted removal | `raft/membership.go` |
| Each host tells 14 keepers or more, every second. | the restored cell | `transport/keepers.go` |
| A learner that answers without the seat that the log gave it is silent. | erased learners | `raft/rollcall.go` |
| A sole voter or a trusted disk waits for five keepers, among 15 hosts or more. | serving after a timer | `raft/old_disk.go` |
| A leader has most of the fleet note its store before a promotion, so a start may do without 2 + N/40 answers. | the wait for dead hosts | `raft/fence.go`, `runs/keepers.go` |

## The fence

The first design gave each host twelve named keepers outside its cell. Eight noted a fence, and nine answered a start.

| option | result |
|---|---|
| Twelve keepers, as proposed | Loses a write if a former cell is restored with five keepers, which the old rule caught. Two zones of five take out five keepers on average, and so stop promotions and starts. It needs a file of keepers, and a protocol to change them. |
| The same, and a rebooted keeper counts once its own keepers have answered | Moves the loss one level out. A keeper's point does not advance when it saves a note, so each note would need a fence of its own. Not built. |
| Count only answers from hosts that have not rebooted, and fence to a bare majority | Would serve ten hosts with two dead. But a host that was restored or erased earlier is sure of itself and has forgotten, and one such host breaks an intersection of one. Not built. |
| **Go on asking everybody, and fence to half the fleet plus the silent** | No list to keep. A loss takes most of the fleet. The price is a handshake with half the fleet for each round of promotions, which all of a host's groups share. |

Keepers are then needed only for the periodic notes, and are chosen by a hash. In a fleet of 600 at most 17 are silent, so 12 of a host's 29 always answer, and its cell needs no special case.

**Small fleets keep the old wait.** With ten hosts, two silent and a restored cell of five, seven of the nine others must note each fence. Three dead hosts would then stop every repair, which is worse than a vouching.
From 15 hosts on a fence can do without a third of the fleet. So two dead hosts of ten still keep a rebooted majority waiting.

**Only at protocol level 3.** A snapshot is often taken while a host is stopped for a rollback. The host may then lead on 4e5f285d, and promote without a fence, and no keeper has a later note.
A fleet that `afloat init` has founded begins at level 1, so it needs one `rollout commit`.

**Three holes that the counts alone left,** each found while writing the argument:
- The fleet has grown since the copy, and the fence counted the newcomers. Each handshake now says how many hosts its sender knows, and the excess counts as silent.
- The leader that fenced ran on a later store of its host, whose notes say nothing of the old one. An answer whose last note is of another store counts as silent. A new store therefore tells every host once.
- Peers hear a store sooner than keepers do. Only one member of a host's groups may be silent, as before.

**A second reader,** a model that wrote none of this, found more in the counts. A fleet that shrank from 15 to 14 did not fence, while its old disks did without two answers, and retirements hid newcomers.
So a retired host now counts as silent, the handshake counts retired hosts too, and a fence allows for a fleet a tenth larger. A learner whose own copy knew under 15 hosts had answered unchecked, and a leader had not fenced while the level was only pending.
One case is left: level 3 is withdrawn after a deposed leader has appended its activation.

**Measured,** once each, with 48 real hosts and 90 groups on three shared cores, under 30 operations a second:

| | without keepers and fences | with them |
|---|---:|---:|
| CPU at rest, in 8 s | 11.7 s | 9.7 s |
| open connections of the median host | 27 | 55 |
| a repair of one host, beside two dead spares | 27 s, 935 dials | 35 s, 4,741 dials |
| every group serves after a blackout with two dead | not run | 7.4 s |

The second repair came just after that blackout. With 153 hosts the three cores were saturated at rest, and after a blackout the handshakes timed out, so that no group served in 60 s. Every host still asks every other, and that size is not shown.

**What is given up.** Two hosts that joined a host's groups after the copy may both be silent now. If its keepers do not know better, and no promotion was fenced, a restored majority then goes unnoticed. Any rule that lets two be silent has such a case.
A promotion fails while nearly half of a large fleet is silent, until the operator declares those hosts dead.

## Learners

The proposal was that only a proven majority elects a log with a learner. Every read-only replica, and every move, would then have needed a vouching after a blackout, or a new role.
The model shows that less is enough. A copy from before the fence is found out. A later one has the learner with its seat, and that learner either knows better, or has fenced in its turn and is found out itself.
So a group waits for the answers of its seated learners, and for no others. The roll call therefore stays.

- **A wrong guess: that any answer of a learner would do.** `LEARNER_DOES_NOT_ASK` and `ERASED_LEARNER_COUNTS` lose a write in five entries.
- **Another: that a learner may show only what it knows to be committed.** After a start that is nothing, even if it has been a voter. That takes seven entries to refute.
- **Fencing while the change is joint** would need no learner's answer at all. But a newcomer may lead by then, and its fence says nothing of the former voters.

`raft/folder.go` stays too. Keepers lag by a second, hosts of 4e5f285d have none, and a log carries its record to hosts that no handshake reaches.

## What the simulator found

One seed in fifty now has 15 hosts. Eight of those 200 never healed at first: a forced recovery made a sole voter, which then waited for keepers that the disaster had taken. Only a replica that *started* on its own word now waits.
Five seeds of the first 4,000 hid the advice to restart a vouched host behind the advice to stop another. The status now gives the one that works.

## Removed replicas

The proposal was to set a removed replica aside whenever its term differs from the notice's. Most hosts that return after a repair would then keep a copy of their data.
A second history always begins with a leap, so a difference of under 256 terms matters only if the replica's own term has leapt. That is the rule now.
