# The kit's ready state machine

Decision: handlers that run at one key, typed parts stored as CBOR, and one Pebble database for a host.
It holds.
The code is in `kit/` and `kit/internal/state`, the test kit in `kit/machinetest`, and the benchmark in `bench/kit`.

## The problem

A trial ledger took 838 lines of plumbing for 78 lines of rules. `examples/payments` now has 278 in all.

## Choices

| question | chosen | and not, because |
|---|---|---|
| What may a handler touch? | One key, and others by messages. | Any key of its group: the program would break when a slot moves, and its tests would not show that. |
| Encoding | CBOR with sorted keys. An unknown field stops the replica. | JSON merges names that are not UTF-8. Dropping unknown fields lets an old build compute something else in silence. |
| Retries | Every command has the caller's idempotency key, and refusals are remembered too. | Sessions belong to a group, and cannot hold the caller's key. Without remembered refusals, a late copy could succeed after the caller was told no. |
| Settings that change results | The time to keep a key travels with each command, and a feed's size is set through the log. | As settings of a build, they would make replicas differ in a rollout. |
| Checksum | A running sum of the rows' hashes, which each snapshot and restore checks. | Hashing a snapshot reads the whole state. The price is a read before each blind write. |
| Feed | Events as rows, in a ring of bounded size. | Raft's log lacks results and what timers did, and is in no backup of the kit. The price is a second write. |

## What failed

- **Recovering Pebble's panic on a failed write.** With a full disk it unlocks a mutex twice, which ends the process. Now the failing call never returns, and the host stops and names the cause.
- **The test kit missed a machine that deletes its files at each Close**, because a simulated crash that keeps everything also brings deleted files back. A clean restart now uses the disk itself.
- **Founding groups at protocol level 3 looked like a commit**, so the first rollout could not go back. The check of promises found that; the kit's own test had restarted hosts without the driver.

## Speed

The aim was five times the bbolt ledger's rate within a group, and a third of that between groups. At commit 87ec57b9, with 500,000 accounts and a cache of 16 MiB, the bbolt ledger did 2,460 to 3,090 a second, and the kit 30,600 to 31,500 within a group and 21,600 to 23,500 between groups.
That is 11 times, or 9.9 for the worst pair of runs, and 0.73. [Later work](kit-speed.md) has replaced much of what follows.
An earlier run, on a crowded machine and with a book no larger than the cache, had given 2,333, 20,427 and 14,769 a second.

**The roofline.** One replica alone applies a transfer in about 70 µs of CPU, compactions included. Three replicas on 32 cores would then allow 150,000 a second, before Raft. The whole takes 830 µs, so it is five times off.
Pebble's `Get` has half of the CPU, alone as well as on 32 cores, where each call costs several times as much. Contention on its shared cache and counters is the guess; it was not proven.

Each change by itself, on one thread that applies batches of four to 64 groups, with 512,000 accounts and a cache of 16 MiB. The machine was busy, so differences under a tenth mean little unless they were repeated.

| change | µs of CPU for a transfer | |
|---|---|---|
| none | 77.5, 75.0, 77.7, and 65.4 at a quieter time | |
| Look for idempotency keys with the bottom level's filters too | 69.1, 67.8 | Kept. On 32 cores the rate without it was 27,000, 30,000 and 31,300, so **the gain there is within the noise**, and p99 was lower without it (279 to 552 ms). |
| One such iterator for all of a batch's reads | 72.6 | It searches every level, also for a row that is in memory. |
| No compression | 70.4; with the filters 62.6, 61.3 | Left out, for the sake of the disk. |
| Indexes of one level; tables of 2 MiB; blocks by rows | 76.0; 81.4; 73.4 | |
| Blocks of 2 KiB; compacting level 0 sooner; a base level four times as large | 87.0; 94.9; 124.7 | |

On 32 cores, one run each: letting only six groups of a host apply at once halved p99, and cost a third of the rate. Memtables of 32 MiB, with some of the above, gave 34,500 to 53,100 a second, but much of the book
then fits in them, so that proves nothing. The experiment's switches are in commit 8823aab6. A cache of rows was not tried.
