# Repair, rebalancing, and the other changes of the second day

**Problem.** Nothing knew how many replicas a group should have, so a directory with one voter was healthy. Nothing replaced a dead host's replicas,
and one dead host halted a rollback. All that follows is built on the one existing way to move a group: add, record, remove.

**Where a lost replica goes.** Spreading a host's 33 replicas over its zone is fastest, but gives its four partners 36 peers, and a few such repairs
scatter the fleet. So one host takes them all: a spare, else one of the cell, else one that is borrowed. [cells](cells.md) has the cost.

**A repair needs no proof of death.** It is a change of membership that the group's quorum makes, so a host that was only cut off wakes, learns that it was removed,
and is a spare. Only retiring is final, and only `--dead` does that. A host that its leaders still hear is left alone.

**Automatic repair is a process of the operator's**, `repair --watch`. In the directory's leader it would need no deployment, but every host's certificate could then
change any group, and today none can. ([That has since changed.](self-healing.md))

**A rebalance keeps no plan.** It finds cells from the groups that hosts share, so a run that was cut off finds the cells that it had begun. Copies, with 600 hosts and 20,000 replicas
(`go test ./fleet -run CopiesLittle -v`):

| fleet | replicas copied | the least possible |
|---|---|---|
| new | 0 | 0 |
| a host more in each zone | 165 | 165 |
| a new host, after a repair that borrowed one | 33 | 33 |
| a host fewer, so one cell is dissolved | 275 | not known |
| scattered | 14,818 | not known |

I took one pass of the planner to be stable. A property test showed that where cells are wide and groups few, a second pass moves replicas again, and that passes can go
round in a circle. So it makes passes until a placement repeats, and aims at that one.

**Going back without a dead host** takes a second replica of five, which going forward never does. The alternative, to repair first, needs spare hosts and a copy,
on the release that may be killing them. A host counts as dead after half the patience, so that a reboot is waited for. One that fails *its own* restart still halts everything.

**A rolling restart** changes nothing that a host reports but its boot id. So the boot ids go into the directory first, and a rerun skips the hosts that have another.

**Added groups** wait in a list of their own until they have leaders. Marking them unfounded in the main list would have been shorter, but a host routes nobody while any group there is unfounded.
The reference service divides its slots by the number of groups, so an added group would have moved keys away from their data; it uses only the initial ones.

**Checksums** need all replicas at one index. Naming an index ahead fails in an idle group, and stopping the replicas costs latency. So the leader appends a marker, as
CockroachDB does, and each replica captures its state there. It is a no-op entry with data, which needs no new kind of entry and no level.

**On real processes.** 15 hosts, 96 groups and 150 MB of values, on six cores of a busy machine, with `afloat bench` at 1,500 requests a second; one run for each release.
In turn: from scattered into cells (204 copies), `kill -9` and a repair onto a spare (32), a restart, 32 added groups, and a checksum of each of the first 96.
All 724,000 answers were right, and no request failed.

| | rebalance | repair | restart |
|---|---|---|---|
| v2: time, longest pause | 6.7 s, 38 ms | 1.9 s, 24 ms | 5.1 s, 65 ms |
| v1: time, longest pause | 5.1 s, 31 ms | 1.6 s, 28 ms | 4.4 s, 280 ms |

The longest pause at rest was 138 and 174 ms, so the machine was too busy for finer figures, and the 280 ms was not traced. **Not measured:** any of this with gigabytes a host, or on real machines.
