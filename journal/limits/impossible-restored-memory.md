# A machine is put back together with its memory

**What happens.** A virtual machine is reverted to a snapshot of its disk and its memory. Its replicas keep their boot and their mark, so they are proven, but have forgotten what they acknowledged since.
A leader that knows better [refills them](../bugs/core/core-6-restored-memory.md). If that leader has died, such a replica makes a majority with a voter that lags.

**The risk.** One reverted machine and one dead one can lose saved writes in silence, against promises 14 and 15. Restore disks only, and let the machine boot.

**The argument.** Whatever a host could check is in its memory or on its disk, and went back with them. To itself, and to a peer that has not heard it since the snapshot, it was only paused. A paused voter must be able to make a majority with that peer.

**What was tried against it,** by someone who had not written it.
- *Doubting after a jump of the clock, or after all connections broke.* A pause and a partition look the same, and a reverted clock need not jump. Either of those and one death would then stop a group, and safety would rest on a clock.
- *The hypervisor's generation id,* which some change at a revert. That would help on those machines only, and a host would have to read it before every answer. It [now does](../design/restored-memory.md), where Linux offers one.
- *The peers' memory.* The argument covers only a peer that has not heard the machine since. Hosts that share groups speak every 40 ms, so most peers have. That is now used: see below.

**Verdict.** It cannot be mended if the others in the majority have not heard the machine since its snapshot (`TestAVoterThatIsPutBackWithItsMemoryMakesNoQuorum`).
In that test host 3 is cut off from the moment of the snapshot, so it is expected to fail.

**What is mended.** A voter remembers the newest log of its term that a candidate has shown. It neither votes for that boot with an older log, nor counts its vote for one, and its status says so (`hasGoneBack`).
Without that `TestAVoterThatIsPutBackWithItsMemoryIsNotCountedByAPeerThatHasHeardItSince` commits another entry in the place of the write. A late message that is refused for this would be refused by its sender now, so it costs nothing.
A leader that is put back is held to [the commits that it has announced](../bugs/core/core-13-witnesses.md).

A peer that has gone on talking with the machine since its snapshot [gives it away](../design/restored-memory.md). That file says what is still missed.

[An anchor](../design/anchor.md) outside the machine mends the rest.

## A proof for hosts without one

**Assumed.** A host acts only on its memory, its disk, the messages that reach it, its clock and its random numbers. A revert puts the first two back, and may leave the clock as a pause of the same length would.
With one of three voters down, the other two must serve without an operator, whatever pauses and cuts went before.

1. *The good run.* A leads, and C is cut off from time 0. B is frozen from time 1 to time 3. A dies at time 2. At time 3 the cut heals, and a client reads at C. By the last assumption, B and C answer.
2. *The bad run.* C is cut off likewise. At time 1 a snapshot of B is taken, and B runs on. A and B must then save a write, since only C is away. A dies at time 2. At time 3 B is reverted, and the cut heals.
3. At time 3 B has the same memory and disk in both runs, those of time 1. So has C, which heard nothing in either. No later message comes from A. So with the same clocks and random numbers they act alike, and answer without the write.

To refute it, name an input that differs. The hypervisor's counter and the anchor are two. A host outside the group is a third, and is used if B meets it; but it cannot be waited for, since the good run must also serve where there is none, or it is down.

**The design that was left to try** makes a replica that has lost touch unproven until it has heard a majority of the *other* voters. It fails the good run: B would wait for A. It was not built.
Of five voters it would keep service with one down. But every loss of a leader is a loss of touch, so each election would need four of five, and a group would no longer survive two crashes, or one during an upgrade.
