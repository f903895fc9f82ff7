# Telling two histories apart

*Eras, the founding by several proposers, and stopping a replica for a stranger, as told below, have since been replaced: see [seats](seats.md), [founding](founding.md) and [stamps](stamps.md).*

## The problem
Raft compares terms and indexes, and those repeat in a group that is founded twice. The first design had applications call `Create` at every start, and let
empty founders found. So a fleet whose volumes were not mounted founded every group again, answered from nothing, and when the volumes returned, let the two
logs overwrite each other: 100 + 1 came to 1. A forced recovery jumped a million terms, which two survivors could both do. Outside tests showed each of these.

## Options
1. **Keep `Create` at every start, and add guards** (a marker file, a wait, asking more peers). Every guard is itself on the missing volume, or on a host that may lack its own.
2. **A cluster id alone**, as etcd has. It keeps two foundings of a cluster apart, but not two foundings or recoveries of one group within a cluster.
3. **Found once, and name every founding.** Chosen. `Init` draws the cluster's id, which the handshake checks. `Create` is called once, on any one founder, and draws the
   group's incarnation, which is in the stored state and in every message. A message of another incarnation never reaches the Raft core.

## Decisions made while building it
- **A restart never founds.** What a founder knows of a founding is not stored, or a disk restored to that stage would found the group again by itself.
- **Fewer than three founders ask every known peer**, since one or two hosts can lose their disks together, and the group may since have grown.
- **A replica stops only when the hosts of another history are at least half as many as its voters.** Stopping at the first would let one stray disk stop a healthy group.
  With this rule the stray disk stops, since it meets all the others, and a group of one stops at once.
- **A recovery makes a new incarnation,** and refuses while a leader is heard. A replica that it replaces may hold acknowledged writes that the survivor lacked, so it is copied
  aside before it is deleted.
- **The rule that all voters together are always a quorum went.** It let an unproven voter, alone in its group, serve an old disk. Groups of one or two voters now
  need `afloat host vouch`, or `TrustDisk`, after a reboot. That is a real cost to a user with a single machine.

## What failed
The simulator found each of these within hours, and none was foreseen.
- With several founders called at once, each took the other's incarnation in turn, for ever. The lowest now wins, until some founder has heard all agree to one.
- Two founders that had been refused made each other's replicas again, for ever. Only one that the application called, or that is no longer blank, may now ask for that.
- A founder in term 0 that had agreed to a losing incarnation took the winner for a second history, and stopped. A replica in term 0 holds nothing, so it now gives way.
- A founder whose volume was missing joined a second founding that another had begun. That was a wrong answer again: the mark's claim on the group had been checked only in `Create`.

## Rival recoveries
An incarnation first held a count of recoveries, and the higher count replaced the lower. An outside test recovered one side once and the other twice, and 52 writes became 12.
It now names the recovery before it instead, by 12 of that one's 16 random bits. What cannot be shown to descend from a replica's incarnation is another history, and replaces nothing.
The price is that a replica which has missed two recoveries, and is itself of an earlier one, stops and must be emptied by hand.

## A store that was copied
The same test copied a store to another machine, ran it there, and started the original again. Its mark vouched for it, and five acknowledged writes read as none. Nothing on that machine can know.
- *Remember each member's last `Rejoin` entry,* and take a voter whose log ends before it for stale. It is exact, since every quorum holds a replica that has the entry. But it has to
  outlive compaction, so it changes snapshots, every reply, and the rule that a standing only rises within a boot.
- *Eras.* Chosen. A store begins an era at each start that no mark vouches for, and names it in the handshake. A peer that has met a later era of the same store refuses the earlier, whose
  host stops and comes back stale. It needs no change to the protocol. It is not exact: hosts that share groups connect within a second, but a quorum of which none met the copy would
  still accept the original, and a peer saves what it has met only just after the handshake.

## What is not covered
After every machine has rebooted without its volume, nothing tells the hosts from new ones. They wait. An `Init` in a start script would found an empty cluster, under
a new id, so the old volumes are refused and not overwritten when they return.
