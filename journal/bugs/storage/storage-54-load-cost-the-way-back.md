# storage-54: load alone cost a host its way back

**Who found it.** It was what [driver-24](../driver/driver-24-a-way-back-left-behind.md) had left.

**How it showed.** Real hosts on Pebble, under more writes than they could take:

| | before | after |
|---|---|---|
| three hosts and their load on one core, values of 2 KiB, 20 s | each way back was detached | none was |
| one host, 256 MB of values on a disk of 1.1 GB, overwritten at up to 128 MB/s for 30 s | the mirror was deleted, and the old program refused | never detached; the old program went back after a kill |

**The causes.** The writer gave the mirror 250 ms and half of its time. It went on without it while that was reopened, after a start if it was on another disk, and if it lacked a snapshot.
Its holds for catching up had a fixed length. And the mirror's room counted as free, so writes went on until it had to go.

**The fix** (`store/way_back.go`). A way back that has every acknowledged write gets every later one before that is acknowledged. The rule that did without `WITNESS` for an hour is deleted.
A way back that a fault has left behind gets, at its fourth try, a hold that lasts while it copies. While snapshots are under way, writes are refused two seconds of log before the disk is short.

**What failed.** On the short disk, merely not counting the mirror's room as free: the verdict came with 8 MB left, snapshots found no room, and the mirror went 20 s later.

**Not chosen.** To acknowledge nothing at all without the way back. A mirror that fails, differs or has no room would then stop its host, against promises 33 and 239, and one cause can strike all hosts. [That case stays open](../../limits/impossible-detached-mirror.md).
The dropping of long logs for a way back that is far behind stays too, since it bounds the lasting hold.

**The tests.** `way_back_under_load_test.go`. Those about the way back fail without the fix.

**The cost.** A host runs at the pace of its slower backend. The first run above got 107,000 writes done before and 89,000 after; on four cores, with values of 32 KiB and against 93481c62, it was 31,000 and 25,000. Those are single runs on a busy machine.
A way back that hangs stalls its host once for 5 s, or 0.5 s on another disk, where it was 250 ms, also while a switch to it is pending. `storage verify` pauses writes while the mirror is reopened. On a short disk `DISKFULL` can come before the mirror is deleted.

**Attack.** At first the 5 s applied on any disk. A tester froze only the mirror's disk, with one host of three down: writes paused for 5.1 s and ended as unknown, against 0.3 s at 93481c62.
A way back on another disk now gets 0.5 s. [Later, every one did](storage-80-a-hung-way-back-stalled-its-host.md).

**What is left.** A host so starved that one batch, or the opening of the mirror, takes that long counts as hanging. A disk that is too small for both copies still loses the mirror. The simulator drives stores step by step, where nothing waits, so it does not cover these waits.
A way back in an `--into` folder is opened only after the start, so the old program refuses it if the host dies in between: in 3 of a tester's 7 power cuts, and 4 of 7 at 93481c62.
