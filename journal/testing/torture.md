# Torture: losing power under a real process, and whether the checks can see

All runs were on one 32-core VM that other work kept busy (load average 60 to 90 when looked at).

## How a real process loses unsynced writes

kill -9 loses nothing: the page cache survives it. Without root there is no device to drop. Two ways were thought through, and one built.

- Hold unsynced writes in the process's memory. Then every kill is a power loss, and the case in which a killed host restarts on
  writes that it never synced, and loses power only later, cannot happen.
- Write through, and keep a record of how to undo each change until its sync. A kill keeps everything; a power loss plays back all or part of
  the record, names included. The record outlives the process and the release. This is `internal/torture/faulty`.

No real fsync is made, since the record alone decides what survives. That also keeps a busy disk out of P5.

## Can the checks fail?

Bugs were planted one at a time with `go build -overlay`, and run with `afloat torture --seed 1`.

| planted | caught as | after |
|---|---|---|
| the writer does not sync | P4 | 1 s |
| no sync of the folder after STORE is replaced | P4 | 15 s |
| no sync of the snapshots' folder | P4 | 16 s |
| a disk without a mark is trusted | P1 (129 saved adds lost) and P2 | 71 s |
| a read does not wait for apply | P2 | the end, 36 s |
| a read is not confirmed by a quorum | **missed**; then P2, with `--fault pause-and-isolation` | the end, 35 s |
| a level is activated on a majority | P3 | 31 s |
| snapshots are not verified before a switch | **missed**; then P4, with `--fault flipped-bit-in-mirror` | 79 s |
| the offline rollback does nothing | P6, with `--fault return-to-old-release` | 9 s |
| request ids are ignored | P8 | 0.2 s |

With flags alone, `--trust-disk` breaks P7 and `--election-timeout 10s` breaks P5. Those two are tests in `e2e/`.

The two misses changed the faults. I had guessed that isolating a leader would bring out stale reads. It did not, most likely because
the leader steps down about when its successor is elected, so there is now a fault that pauses it first. Even so, seed 2 drew that fault once
in 120 s and passed: one draw is not always enough. And flips in the mirror mostly hit small snapshots, which are soon replaced, so half
of them now go to the largest file. The planted bug had to be rewritten between the miss and the catch, because the verifier had changed, and the
flip that was caught was in a small snapshot. So this does not show that the change helped.

## Runs

57 runs of 50 to 300 s (seeds 2 to 31, 35, 39, 43, 47, 50 to 54 and 60 to 76), while both the product and the torture changed; the last three were
at 07b09b8. Seeds 60 and 61 ran hosts built with `-race`. The 56 that passed took 101 minutes in all: 1,484 faults and 646 aftershocks,
6.3 million operations through Porcupine, and kills in 105 switches, 56 pins, 46 snapshot installs, 46 mirror writes and 145 recoveries. The
longest pause under P5 was 510 ms, with an election timeout of 500 ms. The limit of 2.5 s is therefore loose; it leaves room for a starved machine.

**They found no bug in the product.** One run failed, seed 30, and the check was wrong: it verified the store of a wiped host that was
retired before it restarted, and so rightly had none (b791840). The seed passed afterwards.

One real fault went by unflagged. The rollout driver halted with "it came back on v1" when a host had crashed before its restart order
(fixed in 197f596). That message is in these runs dozens of times, but a command may fail here as long as running it again succeeds.
