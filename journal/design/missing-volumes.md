# Missing volumes, and where a mark can be believed

*Claims, tenants and the wait for a missing volume, as told below, have since been replaced: see [seats](seats.md), [founding](founding.md) and [stamps](stamps.md).*

**The problem.** Hosts that started with their volumes unmounted founded the cluster again, and 100 + 1 gave 1. The mark was named by the store's path, so
the empty store overwrote it, and the real volumes were stale when they returned. The mark was also believed wherever it lay: on the store's own disk, or behind
another user's link. And one start with another runtime folder made a current disk stale, which on all hosts ended the cluster.
These choices were made by argument and held to tests; none was a matter of speed.

**Naming the mark by a random store id** keeps the volume's mark. But alone it is unsafe: the host may have voted and acknowledged from the disk
beneath, and the volume would come back proven without those promises. The options:

1. Any other store's run makes the whole volume unproven or stale, as the `.latest` file did. With 7 of 10 volumes missing, every group with a majority on those
   seven would then need vouching, or be dead, though nothing had happened to it.
2. A host with a missing disk refuses to be refilled. Safe, but a disk that is really lost would then need a command, and P7 promises none.
3. Record which store last ran each group. Chosen. It costs one map lookup for each update, and one write to tmpfs for each group and boot.

**When to claim.** The first plan was to claim a group before any write to it. That kills groups: when two followers of three restart on empty folders, their leader
lasts for another election timeout, and both save an empty replica. Both volumes would return stale. A stale replica promises nothing, so the claim waits for the write
that raises its standing, which takes a quorum that does not rest on it. For the same reason a start claims only its proven replicas: what an earlier
incident left beneath a volume must not outrank it by merely being opened.

The simulator has the fault too: a host runs without its volume for up to 4 s, and then gets it back. In 6,000 seeds the volume was proven on its return 129 times,
and with the claims ignored seed 219 lost a promise.

**An old copy takes a new store id.** Then it is just another disk, the newer one keeps its mark, and mounting the wrong snapshot on every host can be undone.
It also closes a hole: a copy from before the first replica is empty but would have had the id of the store that is missing.

**Newer than its mark.** Comparing counters alone would call a copy that has forked and run on elsewhere newer, though it lacks acknowledged writes. So a start that finds no mark
notes in `STORE` where the last boot ended. A mark within one of those notes was left behind, and says nothing; any other still means stale.

**A store on the runtime folder's tmpfs gets no mark.** Memory is not restored, but one `cp -r` of a common parent brings both back. Telling harmless layouts from that one would take a
rule about paths, which bind mounts defeat. The cost falls on tests that put their stores in `/dev/shm`.

**A squatted name.** Refusing another user's `/dev/shm/afloat-UID` would let any user turn the marks off. The host takes the next free name instead, and always prefers one that it has.

**Noticing the volume's return.** Checking the path before each write leaves a moment in which `STORE` could be renamed over the volume's own. So the store works through the descriptor of the
folder that it locked (`disk.Pinned`), and the check only decides when to stop. When the folder has vanished, `afloat host` waits instead of making it: otherwise
`rm -r store; mv volume store` could move the volume *into* a new store. Under a supervisor it exits and asks to be started again, since the volume may remember another release.

**A wait before refilling.** The independent check restarted eight hosts of ten without their volumes, within half a second. The directory is so small that each empty host had rejoined it before the
next one died, so it moved to the disks beneath, and when the volumes returned four of its five replicas were stale. A host that knows that its volume is missing now ignores invitations for five election
timeouts. That covers hosts that are restarted together, not a slow rolling restart; refusing for good would, but a wiped disk would then no longer heal by itself.
