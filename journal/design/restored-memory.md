# Noticing a machine that is put back with its memory

**Decision:** a host saves and echoes how many bytes it has read from each peer, and watches the hypervisor's generation counter.
**Holds:** yes. No real machine was put back.
**Code:** `internal/transport/memory.go` and `tally.go`, `internal/store/restored.go`, `internal/vmclock`, and `loop.run`.

## The problem

[core-22](../bugs/core/core-22-restored-memory-is-noticed.md) counted the frames that a process had written (cac41c56). A restored process could hide by writing to its dead
connections, or by restarting. On three real processes of f88932a2, with host 2's store and runtime folder put back and both survivors restarted, a read gave 0 after 1 was acknowledged, and the 1 never came back.

## The options

| option | verdict |
|---|---|
| Keep the count of written frames, and save it | A write to tmpfs before every message, and the restored host still catches up by itself. |
| A pulse that the host counts up, saved at each beat | Cheap, but the restored host catches up by waiting. |
| One count of bytes read, for all peers | A peer that knows nothing advances it, and hides the restore from the one that knows. |
| One count for each peer's id | The old expected failure shows the flaw: another process under that id advances it. |
| **One count for each lineage of each peer** | Chosen. Only the witness itself can advance the count that it checks. |
| The echo in an unused field of `MsgSilence` | f88932a2 would skip it. But a message keeps a connection from going idle, counts as life on the data lane, and takes 136 bytes in dialect 1. |
| **The echo as a frame of 17 bytes, negotiated in the handshake** | Chosen. It rides on writes that happen anyway, so it wakes nobody. |
| The generation in the mark's name | f88932a2 would find no mark, so going back would count as a reboot. It has a file of its own. |

Only the hypervisor's counter needed a new event, and that event is an old one: the host stops, and starts unproven. No rule on who votes or counts has changed, so the models and the simulator have not.

## Why no ordinary fault raises the alarm

An alarm voids a mark, so a false one costs availability. It needs an echo of this lineage that is above this lineage's count.

- A count is echoed only after the file has it. A kill loses only counts that were never echoed. If a save fails, the last saved count goes on being echoed.
- The file has one writer, since it is named like the mark, whose lock the store holds.
- A file that is missing, torn or unreadable starts a new random lineage, of which no peer has an echo. A reboot is that case.
- Only four lineages of a peer are kept. A dropped count raises that peer's floor, in the same write, and an unknown lineage counts from the floor. Without that, a fifth process under one id stopped a sound host.
- f88932a2 neither touches the file nor echoes, so a count stands still while it runs.
- Voiding the mark deletes the file at once. Otherwise f88932a2 could replace the void mark, and a later start would be stopped again for the same restore.

## The device

`vm_generation_counter` is at offset 104 of `struct vmclock_abi`, and is valid if bit 8 of the flags is set. That was checked against the kernel's header up to the field before it, the kernel patch that adds it,
and the offsets that AWS-LC asserts. The driver (`ptp_vmclock.c`) allows `read`, and maps exactly one page, read-only. It sets no mode, so the node is root's alone.
Firecracker adds one to the saved value at each load, so two loads of one snapshot get the same number. That is enough, since each is compared with the value in the snapshot. `disruption_marker` also changes at a live migration, and is not used.

Dropping a round's messages was not enough: a sole voter needs none to answer a read. So the loop closes, and ends without a flush that could answer.

## The cost

On a busy shared machine, by `BenchmarkSaveTallies`, `BenchmarkRoundTrip`, and two throwaway tests that timed the file and counted its writes:

| | |
|---|---|
| a beat with 120 peers, when nothing was read | 3.0 µs, no allocation and no system call: 0.015% of a core |
| the same when something was read | 3.4 µs, and 1.6 µs for one write of 2.8 KB to tmpfs, at most 50 times a second: 0.025% of a core |
| saves a second, idle | 30 with 16 peers, which keep a rhythm; 3 with 120 while the watchdog's keepalives last, and then none |
| the wire | a keepalive has 17 bytes in place of 8; a busy connection carries 17 more bytes a beat; no more packets |
| the write path | one atomic load for each write to a socket and each round of a loop, and one atomic add for each read. The sender no longer walks its frames |
| CPU a message, three alternating runs, batches of 256 | dialect 2: 641 to 727 ns before, 656 to 698 after. Dialect 1: 993 to 1,121 before, 792 to 1,058 after |
| CPU a message, one at a time | dialect 2: 18 to 26 µs before, 22 to 30 after. Dialect 1: 18 to 27 before, 17 to 24 after. The ranges overlap, so these runs show no difference |

## On real processes

- The run above, with this build in either release: host 2 stopped at its handshake, the read was refused, and it gave 1 once host 1 was back. Host 3 had heard host 2 for 0.5 s after the copy.
- In a private mount namespace, with an ordinary file at `/dev/vmclock0`: a kill changed nothing. When the counter changed, both running hosts stopped, and the one that was down started unproven.
- Three hosts under writes were restarted 167 times in 150 s: 109 kills (24 of them after a pause), 28 stops, and 30 kills that also deleted the host's runtime files. Each came back as a random one of four programs,
  v1 or v2 of this build (117 times) or of f88932a2 (50). There was no alarm and no damaged frame, no restart but those 30 lowered a standing, and none of 6,989 acknowledged increments was repeated.

## Wrong guesses

- Making each decoder skip echoes broke the test's third dialect, which knows only `NextFrame`. So `NextFrame` hides them.
- A longer keepalive broke a test that counts them by their bytes ([changed checks](../testing/changed-checks-restored-memory.md)).

## What is still missed

- A peer must have sent something after the snapshot, and heard the echo: two gaps between keepalives and a beat, which by reading is 0.1 s with up to 16 peers. The old count needed only one frame, but lost that lead within seconds.
- A snapshot of a stopped host, if the machine reboots before the host runs again. The peers then know only a later lineage. To refuse an earlier lineage that returns would also stop a real volume that comes back after its host has run without it.
- A peer that has rebooted, or has met four later lineages.
- A host of f88932a2 and one of this build do not check each other, though two of f88932a2 did. Keeping both counts would have been code for one rollout.

## Three smaller faults of the same folders

**A shared volume.** NFS keeps the lock of a folder on one client. Through two FUSE mounts that do the same, f88932a2 let a second process serve a live flat store, and its sole replica ended stale.
`STORE` cannot carry the lock, since it is replaced by renaming, so there is a new file, `LOCK`. With it the second process is refused, and all 40 writes stay. Real NFS was not run.
In an empty folder `LOCK` comes just before `STORE`, or two first starts could overwrite each other's record. A crash between the two leaves a folder that f88932a2 asks to have emptied; it holds no data.

**A deleted mark.** With the runtime folder emptied under three hosts, one dead and one restarted, f88932a2 took no write. Now each makes its mark again, and the write succeeds.
The check compares the path with the open file, at 4 µs five times a second. A count of links would miss a folder that was moved, and the moved mark would stay behind to vouch for an old disk; so the former file is emptied too.

**Free space.** On a FUSE mount that reports the sizes of virtiofs, f88932a2 counted 1,048,576,000 bytes free, where `df` and this build count 4,096,000.
