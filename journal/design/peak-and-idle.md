# Peak, idle, and a harness that flattered us

The final figures are in [docs/results/peers.md](../results/peers.md). Those here are from 2 or 3 s loads with
`bench -rounds 1 -plan ...` on 32 cores. Unless marked *quiet*, they are single runs on a busy machine: good for a direction only.

## The first harness halved the peers

On the baseline (*quiet*, three runs) Afloat did 1.31-1.41 M writes/s at 32 groups and 0.97-1.07 M at 1,000; Dragonboat (2022) on Pebble did
0.57-0.72 M and 0.38-0.45 M. A review by someone who had not written the harness found that much of that lead was the harness's:

- **A goroutine for each write** waited for Dragonboat's and hashicorp's answers, while Afloat had a callback. We guessed that this cost
  1 µs of 25. With one waiter a group, Dragonboat on tan at one group went from 352,000 writes/s at 15.7 µs to 546,000 at 10.4, and
  hashicorp/raft from 224,000 at 35 µs (*quiet*) to 342,000 at 17.8.
- **Tan had not been tuned.** With four shards and six threads: 628,000 at 9.3 µs, and p99 at 20,000/s fell from 10.2 to 5.9 ms.
  At 32 groups, 1.22 M at 11.2 µs against 1.19 M at 13.3. Its multiplexed log, which might suit many groups, is not exported.
- **The generator spun on a full queue**, at the peer's expense. It now pauses 100 µs after a refusal.
- **Dragonboat's leaders fell where they liked**, and ours were spread evenly. Now both are.
- **Our lagging followers skipped the log** by taking a 16-byte snapshot. It showed as 0.99 bytes written a payload byte, which cannot be.
  The harness now counts such writes, and leaves them out of that ratio.

Writes in flight for each leading process, with the mended harness, in thousands of writes/s:

| | 8,192 | 16,384 | 32,768 |
|---|---|---|---|
| Dragonboat, tan, tuned: 1 / 32 groups | 620 / 940 | | **712 / 1,215** |
| Dragonboat, Pebble, tuned: 1 / 32 / 1,000 / 4,000 | 453 / 730 / 579 / 214 | | **462 / 877 / 663 / 390** |
| hashicorp/raft | **317** | | 182 |
| Afloat: 1 / 32 / 1,000 | **1,149 / 1,145 / 1,014** | 1,073 / 784 / 1,017 | 369 / - / - |
| Afloat on Pebble: 32 | **583** | 585 | |

2,048 was worse for every library with the first harness (*quiet*), and etcd was the same at 1,024 and 4,096. Untuned Dragonboat on Pebble at 1,000 groups
did 179,000 where tuned did 391,000. Note the 369: one Afloat group driven past its limit on pending bytes loses most of its peak. [That was a bug](batching.md#overload-was-a-bug).

## Idle

4,000 groups on five hosts took 0.64-0.86 core on the baseline (*quiet*). Letting a routine heartbeat skip the replica's advance took 0.53 to 0.47.
Having resting groups send every third heartbeat took it to 0.24. The price: an idle group tolerates a stall of 0.7 s rather than 0.9 s.
Heartbeats from host to host were considered and not built, since both ends must agree exactly on the set of groups.

## Overload

At three times peak, goodput was 0.59 of peak in one run. Writes are now held rather than refused while the leader's disk is behind, and a full group
refuses before encoding. After that a *quiet* run still gave 0.38. The profile had 14% in growing slices, mostly under flat's one writer: it threw away its
buffer after any batch over 16 MiB, and under overload every batch is. It now keeps the buffer until a small batch follows. One run before and one after gave 0.73 and 1.27.
That was a burst: over 20 s the final runs gave 0.50 to 0.61, and the cause was [elsewhere](batching.md#overload-was-a-bug).

## Bytes at one group

The kernel charged flat 1.39 bytes a payload byte while the device saw 1.09; for the peers the two counts agreed in that run. The likely cause, not proven, is the marker
after each sync dirtying a large cached page again. We report both, and judge the target on the worse. Writing [past the cache](past-the-cache.md) ended the difference.

## Pebble at 32 groups

Growing Pebble's batch was 6% of the profile, on the one writer's path. Keeping 16 MiB of it between commits instead of 4 gave 490,000-591,000 writes/s
against 523,000-537,000 (three alternating runs): no gain, so it was not kept.
