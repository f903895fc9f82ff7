# `init` founds a second cluster if every volume is missing after a reboot

**Since fixed,** by [a token of the empty stores](../design/init-token.md). The note that is described here is gone.

**What happens.** Every host boots without its volume, and waits. If somebody then runs `afloat init`, as a start script would, it founds an empty cluster in the folders beneath the mounts.

**The risk.** Clients read nothing where they had data, and their new writes are hidden when the volumes return. The first cluster's volumes are not touched. That breaks promise 45, "only once", and with it promise 3. Never put `init` in a start script.

**The argument.** The stores are out of sight, and the reboot has erased the marks. The hosts are just what new ones are, and on new ones `init` must succeed.

**What was tried against it,** by someone who had not written it.
- *A trace beneath the mount.* A host cannot write there while its volume is mounted.
- *Refusing folders that are not mount points.* Many sound stores are plain folders.
- *A trace elsewhere.* **This works.** The argument looks only at the stores, but the cluster file outlives them, or no host would have started. `init` could write the cluster's id into that file, or beside it, and refuse from then on unless told that the old cluster is gone.
  A host could leave the same on its system disk.

**The fix.** `init` writes `FILE.founded` beside the cluster file once the directory is founded, and whenever it finds that the cluster exists, so a start script's own copy gets one too.
While that file is there, it founds nothing on empty hosts, and says to mount the volumes or delete the file. If it cannot write the file it warns.

**The test.** `TestInitDoesNotFoundASecondClusterAfterEveryHostHasRebootedWithoutItsVolume` runs `init` twice from one file. Without the fix the second says "The cluster is founded".

**The cost.** To found a cluster anew from the same file, delete the note. For a cluster that an earlier build founded, run `init` once to get one.

**What is left** cannot be mended: nothing writable outlives the reboot, as with a fresh container and a read-only cluster file, or a fresh copy of that file.
`TestInitFoundsNoSecondClusterThoughNothingWritableOutlivesTheVolumes` is expected to fail.

**Attack.** Nothing was found, by reading what an interrupted or a concurrent `init` leaves. The test passed ten runs on busy cores.
