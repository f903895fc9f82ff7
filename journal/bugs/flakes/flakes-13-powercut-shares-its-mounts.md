# The power cuts reported false damage

**How it showed.** `tools/powercut` reported damaged entries on ext4 and XFS on a busy machine, and within four cuts while other mount namespaces were being made.

**The cause.** A namespace that is made while the file system is mounted keeps its own copy of the mount. Our unmount then ends nothing, and the next mount meets the old cache over a disk that has been put back.

**The fix.** The tests run themselves again in a private mount namespace, which no other program's is copied from. An unmount also waits until the kernel has let go of the killed process's files, which it once had not. The namespace outlives the process that serves the device, which could otherwise hang as it exits. No fault, load or check has changed.

**The test.** `TestNoOtherProgramSeesTheMounts` checks it. The package was also run while another program made a namespace every second, and reported no damage.

**The cost.** None. `bench/mainjob` mounts its volumes in the same way, and should be run under `unshare -m`.
