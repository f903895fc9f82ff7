# Where writes are batched

Measured as in [past-the-cache.md](past-the-cache.md), on a busy machine.

## The problem
With 1,000 groups a write cost half as much again as with 32, and a window four times as wide did not change that. We expected wider windows to make larger batches.
They did not: the loop keeps up, so each write left in a message of its own, and the queue formed behind it, at the disk.

## Options
| CPU µs a write | 1 group | 32 | 1,000 | 4,000 |
|---|---|---|---|---|
| in the inbox: under load, the loop is not woken until an eighth as much has gathered as is in flight, or 1 ms has passed | 6.2 | 6.4 | 9.7 | 15.9 |
| **in the group**: while the disk is crowded, a leader's writes wait for those ahead of them | 6.3 | 6.5 | 8.4 | 13.7 |
| both (c49b7a2) | 6.0 | 6.3 | 9.4 | 13.3 |

The second is kept (`gathering`, in `internal/replica/propose.go`). It needs no timer, and the simulator runs it. The first version of the signal was "many
writes in flight". That is also true of a calm group that spans three regions, where it would have cost a round trip, so it is now the bytes that wait for the disk.

**Letting whoever brings the work run the round** (cd4fb65). At 20,000 writes/s over half of the CPU goes to waking threads, so a connection's reader, or the store's
writer, ran the round itself if the loop was asleep. We hoped for a third. Six alternating pairs gave 0 to 9% of the CPU, and no change in p50 or p99. Removed.

## Smaller things, kept
They were made together, and together moved 1,000 groups from 10.7 to 10.3 µs, which is within the noise. They stay for what they save at a light load, in messages and wake-ups.
- A follower puts off applying for up to 50 ms or 256 KiB, unless a read, a task or a heartbeat asks.
- An acknowledgement of what is already committed does not advance the replica.
- A follower that has just acknowledged an append gets one heartbeat in three. In the wide shape heartbeats were a fifth of all messages.

A checksum library with wider instructions gave nothing for CRC-32C: 6.0 µs for 128 KiB with either.

## Overload was a bug
One group with 32,768 writes in flight fell to a third of its peak, and we had put that down to refusals. The log kept at most 8 MiB in memory, and beyond it
dropped all that was synced, *including entries that were not yet sent or applied*. The leader then read them back, 256 KiB at a time. It saved no memory, since their
proposals held the same bytes. With that mended the group did 865,000 writes/s, but a third of the copies went by snapshot: two followers had fallen behind and
could never read fast enough to return. Now one log may use half of the cache, and a follower's window grows with what has been written since it fell behind:
927,000 writes/s, and none by snapshot. Goodput at three times peak, over 20 s, was 0.97 in the first run after that, and we took the target for met. It is not: later runs range from 0.41 to 1.8
([the results](../results/peers.md#the-misses)).

## What it broke
- Sparing heartbeats made the leader's news of what a follower had applied up to 300 ms old. The fleet returned leadership only to a follower within 256 entries, which
  a busy group's never seemed to be (mended in ed1c9e1). No test saw it; the main job's benchmark hung.
- Keeping a leader's unapplied entries had no bound if its state machine hung, since proposals time out and make room for more. A review found that (ba17698).

With that mended, flat's best window moved from 8,192 writes in flight to 24,576 (Dragonboat's is 32,768). In two 10 s runs of each, in thousands of writes/s: 841 and 800
became 1,057 and 798 at one group; 898 and 1,008 became 1,066 and 837 at 32; 836 and 753 became 1,054 and 796 at 1,000; 659 and 713 became 943 and 973 at 4,000.
