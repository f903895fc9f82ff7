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
