# The anchor: a mark that outlasts the machine

**Decision:** a host can keep a synced copy of its mark in a folder that is never restored (`Config.AnchorDir`, `--anchor-dir`). It is off by default.
**Holds:** yes. No real network file system was used, and no real machine was put back.
**Code:** `internal/store/anchor.go`; the model is `test/spec/anchor.pml`.

## The problem

Four open bugs have one cause: all that a host knows of its past is on a disk that can be put back, or in memory that a reboot empties.

| bug | what the hosts cannot tell apart |
|---|---|
| [known-75](../bugs/core/core-68-a-reboot-with-none-to-spare.md) | a reboot on a sound disk, and one on an old disk |
| known-73, and [the rest of core-10](../bugs/core/core-10-old-disks-of-a-smaller-group.md) | a blackout, and old disks beneath every voter that they know |
| [core-22](../limits/impossible-restored-memory.md) | a pause, and a machine that was put back with its memory |

Each has a proof that no rule among the hosts gives both safety and service. So something outside them must remember.

## The options

| option | verdict |
|---|---|
| An interface with compare-and-swap, written at each start and each stop in good order (a reviewer's prototype) | It costs writes nothing. But it does not mend a power loss, and misses a snapshot of a running host until that restarts. It also needs a client for some service, which the project does not have. |
| The same, with a floor that is raised every second, and `TrustDisk` | It believes a snapshot from the last second, which brings a loss back. |
| Sync the mark at the same time as the batch | After a power loss the anchor may be one ahead of a sound disk, which then looks old. |
| **Sync the mark after the batch, in a folder** | Chosen. `judge` and every rule on votes stay as they are: an anchored reboot is a restart. |
| Make `/var/lib` the default | A snapshot of a whole machine would put the anchor back with the disk, and it would then prove an old disk. Only the operator knows a safe folder. |

## What makes it safe

- **No run passes it by.** The prototype lost a write when one start went without it. So `STORE` names the folder, under a magic that 93481c62 refuses, and offline commands find it there.
  A start without the option empties the anchor first. A start that cannot find it is refused.
- **A process looks before it acts:** in each round of an event loop, before each batch, and before each write of the anchor.
- **Two files.** A process that is put back to just after a look writes once blindly, and must not erase the evidence with that.

## A wrong guess

At first a start wrote its value to both files. The model refuted that: a process that is put back to the first of those writes repeats it over the first batch, and both files then prove the old disk (`STARTS_WITH_BOTH`).
Now each write is newer than both files, and replaces the older.

## What was run

The model holds in 4,873,976 states, and refutes seven broken variants. 2,000 seeds of the simulator passed with `--anchored`, which also demands that no start lowers a standing on a sound disk.

| three real hosts | without | with |
|---|---|---|
| One is dead, and another loses its power under load. | no write in the 6 s after its return | the longest pause in those 6 s was 0.05 to 0.12 s: before a rollout, after it, and after going back |
| All three disks are put back to a copy from while they ran. | read 1 after 2 was acknowledged | no answer, and `host vouch` is refused; 2 once the real disks are back |
| Host 3 is cut off. Host 2 is frozen, and a copy of its disk and runtime folder takes a write with host 1. Both die, and the frozen process goes on beside host 3. | read 1 after 2 | host 2 stops; no answer until host 1 is back, and then 2 |

Beside two hosts of 93481c62, in both releases, an anchored host rebooted and served with one of them. That build refused its store, and served it after one start of this build without the flag.

## The cost

`afloat bench` for 6 s, twice each, on three hosts with 16 groups that shared four cores with it. The anchors shared one ext4 loop device on the stores' own disk.

| requests a second | median write, without | with | the hosts' CPU, without | with |
|---|---|---|---|---|
| 2,000 | 1.5 ms | 3.9 to 4.0 ms | 11.0 to 11.2 s | 12.4 to 12.7 s |
| 30,000 | 3.7 to 4.1 ms | 8.0 to 8.4 ms | 16.2 to 16.5 s | 16.3 to 16.5 s |

The peak was not measured. A host now needs two devices, and stops if either fails. On a network file system each look is two round trips, which the event loop waits for.

## What is left

- Without an anchor, all four bugs stand.
- An anchor that is put back with its disk proves that disk, as `TrustDisk` would. The host can refuse only a folder on a file system that its store uses.
- A client of a network file system that holds a delegation or a lease may answer a look from its cache, which was put back too. The restored process is then caught only once the client has lost that.
- A leader sends entries before it has synced them. If its machine is put back, and finished no batch after the snapshot, the anchor has not moved. Only the peers can tell then.
- `afloat status` names the hosts that have an anchor only where that [bars a way back](../bugs/core/core-71-two-holes-in-the-anchor.md).
