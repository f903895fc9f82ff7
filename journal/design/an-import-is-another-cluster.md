# An import is another cluster

**Decision.** An imported store gets a new cluster id, unless the operator names the backup's own, or a fork of it.
**Holds.** Yes.
**Code.** `import.go`, `registry.install` in `fleet/registry.go`, and `afloat store new-cluster`.

## The problem

A rehearsed recovery equalled a real one in every byte, because an import kept the cluster's id. So replicas that had met a recovery voted again once every voter had answered, and each fix of that rule
met a new store that could answer for a real survivor ([core-3](../bugs/core/core-3-rehearsed-recovery.md), [core-60](../bugs/core/core-60-an-old-copy-refutes-a-recovery.md)). With another id the handshake refuses a rehearsal, and the rule can go.

## Which id

Every host of one restore needs the same id, though each imports by itself.

| option | why not, or why |
|---|---|
| A hash of the backup's id | The old commands would restore a fleet unchanged. But a real restore and a later rehearsal of the same backups would be one cluster, and so would two rehearsals. |
| A hash of that and a name | Scripts reuse names, with the same result. |
| Any id that the operator gives | People would type `1`. And a backup of staging, imported with production's id, would join production, which the handshake used to prevent. |
| **44 random bits, and 20 of a hash of those and the backup's id** | Chosen. An id must be drawn by `Fork`, and is good only for backups of one cluster. |

The price is one step in each documented restore. The default is the safe one: a script that lacks the flag makes a host that the fleet refuses, and the import says so.

## The id inside the directory

It is in the directory's snapshot or in its first entry, and the import cannot parse either. Setting it in `opRecover` would not survive a replay by f88932a2.
Instead the state machine takes the id of the store that it runs in. That is the same on every replica, and changes nothing in a cluster that was never imported. The recovery's snapshot then has the new id, for any build.

## What it costs

A mistaken recovery under the live id is no longer undone by the survivor's real store: the replicas that met it wait for a vouching, unless a proven majority is left.
A restored directory still has the live hosts' addresses, so a rehearsal needs a network of its own to listen on.
