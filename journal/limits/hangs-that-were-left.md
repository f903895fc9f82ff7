# Hangs of the engine that were left, and why

These are arguments, by reading. No code was written for any.

| id | what happens | why it was left |
|---|---|---|
| known-29 | A second live process under one id has its host reseated again and again. | On real processes a fleet's second host refused to start, on an empty folder and on a copy, and writes went on. Otherwise no peer can tell which of the two is meant. To keep to the first would shut out the successor of a machine that hangs. |
| known-31 | A mistaken recovery under the live cluster's id stops live replicas until a vouching. | They get the same messages as after a recovery that was meant, and must then stop. In a fleet, one that is not on record stops nobody. |
| [fleet-46](../bugs/fleet/fleet-46-a-record-that-is-half-told.md) | A recovery that is killed as it is recorded can leave both histories stopped until it is run again. | Hosts that have the record cannot tell a survivor that has yielded from one that has served and is down. Only the operator can give up the second. |
| [fleet-40](../bugs/fleet/fleet-40-a-reboot-while-a-recovery-regrows.md) | A reboot stops a recovered group of two voters. | It is [a reboot with none to spare](impossible-reboot-with-none-to-spare.md). |

Not examined again: core-5, core-45 and known-30.

## A second reading

A model that wrote none of these tried to refute them, also by reading.

- **known-29 stands.** A peer that keeps to the first process while that still answers would only move the trouble to two peers that have chosen differently.
- **known-31 stands.** That the survivor has fallen silent says nothing of what it has acknowledged.
- **fleet-46 stands.** The record and the survivor are on two machines, so this is the blocking of an atomic commit. A rerun ends it.
- **fleet-40 stands, but not by the argument that it cites.** That needs a third voter, and here both of two are up, and one is proven. The missing step is that a change of members counts as soon as it is in a log.
  So B, as the leader, can promote a learner C, and go on with C while A hears nothing. If B is then put back, A and B are as after a plain reboot. A group that regrows is just one that promotes learners.
  A fix would make every change of a pair wait for both, and count a proven voter with an unproven one. That changes who counts, and a leader of 93481c62 would not keep to it. It has not been tried.
