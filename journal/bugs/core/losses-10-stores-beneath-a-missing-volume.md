# losses-10: a store beneath a volume that had failed to mount was accepted, or founded a cluster

**Who found it.** The audit of known bugs, which asked for safer defaults against an operator's wrong word.

**How it showed.** A volume with `nofail` did not mount, and the host started on the empty folder beneath it. Status asked for `host accept`, which printed the mount and took the operator's yes. Writes then went where the returning volume would hide them. `init` with a fresh token, and `Host.Init`, did the same.

**The cause.** It was held that nothing on the machine can tell such a folder from a new disk. But `/etc/fstab` outlives the reboot, and is not on the volume.

**The fix.** `Init`, `Accept` and `AcceptOld` fail if that file lists a mount point at or above the store which is not mounted. Every command that accepts a store goes through them.

The audit proposed that peers remember whether a host's store was on a mount point. Every host would then gossip, a deliberate move would need a new flag, and nobody remembers when all volumes are missing at once.

**What is left.** A volume that is mounted by a unit of its own, a script or a container's runtime, or whose entry names a link.

**The cost.** An entry for a volume that is gone for good must be removed first.

**The tests.** `TestNoStoreBeneathAVolumeThatIsNotMountedIsAcceptedOrFoundsACluster`, and the script `record/17`.
