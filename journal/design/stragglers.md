# A wave does not wait for its slowest tenth

**Decision.** Going forward without a soak, the next wave begins when nine in ten hosts of this one are done. A host waits only for the stragglers that share a group with it.
**Holds:** yes.
**Code:** `fleet/crew.go`.

## The problem

On thirty machines of one core, of whose time the hypervisor took up to 70%, the steps of a host of 2.75 GB took these seconds, from 4e5f285d to 7998b790.

| | snapshots | catching up | copying | verifying | comparing |
|---|---|---|---|---|---|
| the median of seven hosts | 18 | 23 | 8 | 75 | 21 |
| the slowest machine | 121 | 82 | 41 | 230 | 38 |

[Verifying is gone](one-reading-of-a-large-host.md), and snapshots are taken a wave ahead. That leaves 52 s and 161. One machine in thirty was that slow, so each wave of 120 has several.
Five such waves then take over 800 s, in two thirds of which nearly all hosts wait. But a cell shares no group with any other. One with a slow machine needs 161 + 4 × 52 = 369 s.

## Options

| option | verdict |
|---|---|
| No waves: each host begins when its earlier peers are done | The least time. But the checks between waves, for crashes, deaths and worse service, would have no place, and a build could reach a whole cell when few hosts had run it. |
| Move a straggler's peers to the wave after the next | It needs no waiting turns, but a slow cell loses a whole wave for being a second late. |
| **Leave a tenth behind, and let their peers wait for them** | Chosen. The checks between waves stay, and have nine tenths of a wave to judge. |

## Why it is safe

The rule was never that one zone is in hand, but that no two hosts in hand share a group. A host is claimed in the directory only once every peer of an earlier wave has ended its turn, with its comparison. Each still checks by itself that it can be spared.
A failure or a pause stops the stragglers as it does the hosts of one wave. If a host dies, all turns end before the waves are planned anew. A driver that takes over keeps the begun waves in their order, so a straggler still goes before its peers.
A soak is the operator's wish to see a whole wave at work, so it leaves none behind. Nor does a wave of under ten hosts, going back, or a rolling restart.

## With it

- A host compares two large groups at a time. On those machines one comparison after another took 15 s for 2.4 s of hashing, with a fifth of the core idle, since each waits for the slowest of five hosts. On one core all hashing shares the same slices, so a write waits no longer.
- A chunk of a snapshot that is not cached is read past the page cache (`disk.ForOneReading`). `pread` was 3.2 s of the 7.7 that the restores took in a profile of 20 s there.
  On the full host of [the other entry](one-reading-of-a-large-host.md), the kernel's time for 100 MB of restore fell from 0.17 s to 0.09, and the restart took 14 and 20 s in place of 17. Comparing took 3 and 5 s there, as before, since its peers are quick.

With only the second reading gone, the thirty machines went forward in 566 s. Half of a wave was done after 55 s, and its last host after 60 to 122. Their waves have six hosts, and so leave none behind.
