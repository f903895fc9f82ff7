# The founders of a fleet that has grown are restored, while the newer hosts are down

**What happens.** Five hosts are founded, and their disks are copied. The fleet grows, a group moves to the new hosts, and takes a write.
The five are put back and rebooted while the newer hosts are down. They serve the old value, and their status says that all five hosts are up.

**The argument.** Take two runs that are the same up to the copy, at time 1.

1. *The good run.* All five lose their power at time 1, and boot at time 3. Every voter of every group has returned, so each must serve with no operator.
2. *The bad run.* The fleet grows, and saves the write. At time 2 all hosts lose their power, and the five disks are put back. At time 3 those five boot.

At time 3 the five have the bytes of time 1, no memory, and no message from anybody else, in both runs. So they do the same in both.
Status asks the hosts of the directory that it finds, which is that of time 1, so it says the same too. This is the second row of [the fault model](../../docs/concepts/fault-model.md#what-no-host-can-tell), with a whole fleet in place of one group.

**What was tried against it.**
- *A fence in small fleets, or at level 1.* A fence is a note on other hosts' disks. Every host that these disks know is put back with them, and the notes too.
- *Something that growth leaves on the founders,* such as the newcomers' addresses. It is written after time 1, and the restore takes it away.
- *Something that the founders write before they grow.* A copy may be from any earlier moment, so every fleet that may ever grow would have to wait after every blackout.
- *The operator's cluster file.* A host that is started with one that lists the newer hosts does know them. It then waits for all but one, since its roster is too small for fences. The bad run needs the old file too.
- *A clock.* The disks' age looks the same after a long blackout, and clocks may be wrong.
- *Waiting for a vouching after every blackout.* The operator of the bad run has just restored five disks, and would vouch for them to get the fleet going. Every other operator would lose the promise of the good run.

The same argument covers copies from below level 3 in a fleet of any size: those wait for all but one of the hosts that they know, so the loss needs all of those but one to be restored too, or to have heard nothing since.

**What could be mended.** If a newer host runs, the hosts can tell, but only if it calls. A host called its own keepers, and was the keeper of other hosts, so in a large fleet few of a founder's callers had a note of it.
A pair of hosts now ranks the same from both ends. A founder's first keepers therefore call it every second, which is less than the 1.5 election timeouts for which it listens by default (`TestMostOfAHostsKeepersHaveItAsAKeeper`).

A machine without power refuses no dial, and closes no line. An idle line then lasted until TCP's keepalive of 15 s, and a dial was repeated ever more rarely for 30 s.
Lines now have a keepalive of one second, and a dial is begun afresh after two. It is still a race against those 1.5 timeouts, so it promises nothing with a short election timeout.

**The safe default.** A restored disk is unproven, asks every host that it knows, and is made stale by the first that knows better. `afloat restore` founds a new cluster, and so never does this. Anchors close the case.
