# Hangs of the engine that were left, and why

These are arguments, by reading. Nobody else has tried to refute them, and no code was written for any.

| id | what happens | why it was left |
|---|---|---|
| known-29 | A second live process under one id has its host reseated again and again. | On real processes a fleet's second host refused to start, on an empty folder and on a copy, and writes went on. Otherwise no peer can tell which of the two is meant. To keep to the first would shut out the successor of a machine that hangs. |
| known-31 | A mistaken recovery under the live cluster's id stops live replicas until a vouching. | They get the same messages as after a recovery that was meant, and must then stop. In a fleet, one that is not on record stops nobody. |
| [fleet-46](../bugs/fleet/fleet-46-a-record-that-is-half-told.md) | A recovery that is killed as it is recorded can leave both histories stopped until it is run again. | Hosts that have the record cannot tell a survivor that has yielded from one that has served and is down. Only the operator can give up the second. |
| [fleet-40](../bugs/fleet/fleet-40-a-reboot-while-a-recovery-regrows.md) | A reboot stops a recovered group of two voters. | It is [a reboot with none to spare](impossible-reboot-with-none-to-spare.md). |

Not examined again: core-5, core-45 and known-30.
