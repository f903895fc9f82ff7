# Groups are placed in cells

**Problem.** With 600 hosts and 4,000 scattered groups, a host has 33 replicas and up to 127 peers. At 250 writes a second a host, no two
writes ever share a packet or a sync. A sketch on 60 machines showed that batching helps only when a host has few peers.

**Choice.** A *cell* (a copyset) is a set of hosts that holds whole groups. The default is the smallest, five hosts for five replicas, with leaders spread inside it.

The figures below are calculated from the real placement and repair code, for 600 hosts in five zones and 4,000 groups of five:
`AFLOAT_LONG=1 go test ./fleet -run ComparePlacements -v`. None is a measurement of running hosts.

| | cells of 5 | cells of 10 | scattered |
|---|---|---|---|
| most peers of a host | 4 | 8 | 127 |
| rollout waves | 5 | 5 | 5 |

## Hot keys

The busiest host's work, as a multiple of the mean. A million keys are hashed to groups, and each figure is the median of 41 such hashings.
A write counts four times on its leader, which exchanges messages with four followers, and once on each of those.

| leaders | keys | cells of 5 | cells of 10 | scattered |
|---|---|---|---|---|
| spread | even | 1.07 | 1.07 | 1.07 |
| | Zipf 0.7 | 2.43 | 2.43 | 2.43 |
| | Zipf 0.99 | 20.3 | 20.3 | 20.2 |
| concentrated | even | 2.61 | 2.61 | 2.60 |
| | Zipf 0.7 | 3.88 | 3.89 | 3.45 |
| | Zipf 0.99 | 21.4 | 21.3 | 21.0 |

I expected small cells to suffer, since a cell's hot groups share all their hosts. They do not: a host has 33 groups either way, and the busiest is
the one that leads the hottest key. No placement helps with that. Concentrating leaders costs the leading host 2.4 times the work. The sketch measured
2.9 times the mean, but also halved the mean, which this model leaves out. It pays where CPU is billed by use, and not where every host is the same size.

## Refilling a lost host

Replicas that the busiest host must send or take, of the 33 or 34 that were lost; means over 60 hosts. A replica is 150 MB if a host holds 5 GB.
The time is that of the busiest host at 100 MB/s, so it is a lower bound.

| | cells of 5 | cells of 10 | scattered |
|---|---|---|---|
| sends, leaders spread | 10.1 | 6.7 | 1.7 |
| sends, leaders concentrated | 29.4 | 17.4 | 2.1 |
| takes, in a repair without a spare | 34 | 34 | 1 |
| time, without a spare | 51 s | 51 s | 3 s |
| time, onto a spare or a new disk | 51 s | 51 s | 51 s |

This is the real price of cells. A scattered fleet absorbs a lost host at once, and hardly feels it. In cells one host takes it all, and without a spare then
carries two hosts' load. A cell of 10 is no better, since the replica must stay in its zone, where the cell has one other host. Hence the advice to keep a spare in each zone.

## Latency

On [sixty machines](../runs/scale-5-sixty-machines-in-cells.md), p99 at rest was 26 to 31 ms in cells of five, and 66 to 68 scattered, with the same code. Cells of ten, and concentrated leaders, were not timed.

## Hosts that fail together

The chance that some group loses its quorum, and how many groups then do, in 100,000 draws. Where leaders are makes no difference.

| down at once | cells of 5 | cells of 10 | scattered |
|---|---|---|---|
| 6 hosts | 0.05%, 33 groups | 0.24%, 8 | 2.3%, 1.0 |
| 20 hosts | 3.5%, 34 | 13%, 9.5 | 71%, 1.7 |
| a zone and 2 hosts | 0.6%, 33 | 1.2%, 17 | 18%, 1.1 |
| a zone and 6 hosts | 9%, 34 | 18%, 18 | 95%, 3.3 |

The expected number of groups lost is the same. Cells make the event 10 to 45 times rarer, and as many times larger; for payments, any outage is an incident, so rarer wins.
That holds for hosts that fail at once. Failures that overlap a refill favour scattering by its shorter refill. One dead host pauses 7 groups with
leaders spread; with them concentrated it pauses 34, one time in five.

## Smaller decisions

- **Zones come before cells.** There are only as many cells as can each spread a group as well as the whole fleet could. A zone of one host, in a fleet that needs it, gives one cell.
- **Cells are not stored.** They are the sets of hosts that groups connect, so a placement that was given or changed by hand needs no other record, and none can be stale.
  The price is in the rebalance, which has to find them again: see [repair](repair.md).
- **The directory** is in the cell of the lowest id, so it gives no host a new peer. Its hosts also answer every other host's long poll.
- **Waves** stay at five with three zones, one or seven. Without zones, a cell that leftover hosts have widened takes a wave for each of its hosts.
