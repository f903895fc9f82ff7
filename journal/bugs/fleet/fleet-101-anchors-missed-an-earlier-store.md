# fleet-101: anchors missed a disk from before its host got a new store

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Three hosts each got an anchor and a new disk, and took 21 writes. All were then put back onto snapshots of their former disks. The group answered without those writes, and status was healthy.

**The cause.** An anchor is named by its store's id. The former store found none of its own, or worse, one that had stopped with it and so vouched for it.

**The fix.** A file beside the anchor names the host's last accepted store in each cluster. It is written before `STORE` says that a store is both accepted and anchored. An accepted store with another id starts as one that is behind its mark.
A store that is not accepted writes nothing there, since it may be the folder beneath a missing volume. Each group has a majority on accepted stores, so those are enough.

**The tests.** `TestAnAnchorShowsAStoreThatAnotherHasReplaced` failed without the fix. The finder's script passes. The rule only makes more stores stale, and is not in the model; the simulator runs it with `--anchored`.

**The cost.** After a new store has been accepted by mistake, the real one comes back stale, unless the operator first deletes that file. No host can tell this from the bug.
The simulator's operator, who accepts the wrong disks in `foundAgain`, now takes that step in anchored runs; seed 51 failed without it, and no check is changed.
It is the same for a store that was accepted without the flag, on a host whose earlier store had an anchor, when it is first given that folder.

**Attack.** An anchor that was given up left the file in force, so a disk that was accepted under 93481c62 went stale when it got an anchor. The file now goes with the anchor (`TestAnAnchorThatWasGivenUpMakesNoLaterStoreStale` failed first).
The first start that writes the file needs room for it, and is refused without.

**An outdated anchor** was examined with this, by reading. Beside the current disk it does no harm. It vouches for any copy of the same run that is at least as new as itself, since a crash also leaves a disk ahead of its anchor.
That is the known case of an anchor that is restored: nothing on the host is then newer than the two.
