# The lost writes that are left, read once more

An audit doubted the arguments that these have no fix, and named a fix to try for each. A model that wrote none of the arguments went through them again. Its verdicts are model-labelled, and nobody has checked them. "By argument" means that nothing was built.

The rule was to take any fix that costs no service in a healthy fleet, or after a plain blackout.

## Where an input differs

Each argument compares two runs in which the hosts see the same. These had overlooked an input.

| case | the input | outcome |
|---|---|---|
| Every disk is put back, or a grown fleet's founders are | The archive has later entries. | [The archiver fences the fleet](../bugs/fleet/losses-5-the-archive-followed-a-fleet-that-went-back.md). |
| Every store is restored into a new folder | The log has each store's folder on record. | [The group waits](../bugs/core/losses-13-copied-stores-passed-for-a-blackout.md). A restored device keeps its folders. |
| The folder beneath a missing volume is accepted | `/etc/fstab` lists the volume. | [It is refused](../bugs/core/losses-10-stores-beneath-a-missing-volume.md). |
| `Init` at every start; the adapter's `Import` that is left set | The anchor names an earlier store, or the old cluster calls. | [It is refused](../bugs/core/losses-4-init-at-every-start.md). |

## Where none does, by argument

| case | the fix that was proposed | why it was not taken |
|---|---|---|
| [Every disk is put back](impossible-most-disks-lost.md), without an archive or anchors | Wait for a vouching when no voter or keeper has stayed up. | That is every blackout, which must end without an operator. |
| | Tell an orderly stop from a snapshot of a running host. | A power loss is no orderly stop, and a snapshot can be of a stopped host. |
| | Compare the disk's age with the boot's time. | A long blackout looks the same. |
| [The founders of a grown fleet](impossible-founders-that-know-only-each-other.md) | Status is unhealthy if the cluster file has hosts that the directory lacks. | So it has before each `host add`, and after each retirement. A host that is started with that file already waits. |
| An anchor is restored with its disk | An anchored host also waits for its keepers. | In the test the only host that knows better is dead. To wait for it ends what anchors are for: serving after a reboot with one host down. |
| [A machine is reverted with its memory](impossible-restored-memory.md) | Be unproven after a jump of the clock, or the loss of all connections. | A freeze and a death would stop a group, and a reverted clock need not jump. |
| [A given-up majority runs on](impossible-recovery-beside-a-majority.md); a region is cut off at a promotion; old hosts boot after a restore | A lease that the successor waits out. | The old fleet must then stop whenever it cannot renew it, as when the archive stalls or a minority dies. Until a message reaches them, those hosts see just that, or a blackout. |
| | The restored hosts go on calling the old addresses. | It would still be a race with the old hosts' boot, and a host's key could then stop a whole other cluster. `afloat fence` does it with an operator's key. |
| The lone survivor of a forced recovery is an old copy | Wait for the hosts that were not named dead. | It has recovered alone because they may all be gone, so each of its reboots would need an operator. |
| A recovery passes over a silent member that no log within reach names | Ask every host of the fleet. | A silent host says nothing to that either. To wait for all of them would block every recovery in a fleet that always has a dead host. |
| Peers miss a copy that is seconds old | Tell the keepers of each batch before it is acknowledged. | That is an anchor over the network, with a sync at a keeper in each write. |
| `Import` is left set, and all new folders are lost | A marker in or beside the old folder. | The import promises to leave that folder as it was, and its parent is the user's, often read-only. The second move that the manual describes would find the marker too. |
| Only one voter has a corrupt entry of raft-boltdb | | It has no checksum and no second copy. hashicorp/raft would have replicated the same bytes. |
| [A second `Create`](impossible-a-founding-that-nobody-heard.md) | A token of the founders' stores. | A token protects only if a person copies it. A program would fetch it in the line before. |
| [Two recoveries tie](impossible-order-of-unrecorded-recoveries.md) | A random name from level 3 on. | It is possible at a new protocol level, and was not built. It needs two copies of one store that recover in the same second, outside a fleet, and `RecoverAs` rules it out today. |
| [A salvage without evidence](impossible-salvage-without-evidence.md) | Put the history into each batch in format 2, or leap in term at a recovery. | 0.1.0 opens format 2, and does neither. That it has not run since is evidence which can be lost like the rest. |
| [Damage to `STORE`](impossible-damage-while-down.md) | A second copy in format 2. | 0.1.0 would leave that copy out of date. It takes a format that 0.1.0 refuses. No write is lost meanwhile. |
