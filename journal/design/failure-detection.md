# Noticing a silent machine

## The problem
A frozen or unpowered leader closes no connection, so its groups waited a whole election timeout: 1.0 to 2.1 s. A killed one closes its sockets only after the
kernel has freed its memory. The first answer to that was a second process that shared the memory and outlived the first. It needed assembly,
left zombies, could hold a database's lock across a restart, and served only our own program.

## Options
1. **A shorter election timeout.** Every group's heartbeats would be six times as many, and one value cannot suit both a quiet rack and three regions.
2. **Ask when it is quiet:** send a ping after a silence, and wait for the answer. It needs a new frame in both dialects, and twice the packets when idle.
3. **A rhythm for each peer.** Chosen. Each host says something to each peer at least every 40 ms. Under load the entries do that, and otherwise the keepalive that both
   dialects already have. A peer is suspected after 100 ms, and four times the worst lateness of the last 30 to 60 s more.

The phi-accrual detector fits a distribution to the gaps. Ours are not drawn from one: they are nearly all under a beat, and the rest are pauses of the machine. The
longest recent gap says more, and makes a wrong suspicion its own remedy, since the silence that caused it counts. The host's own late timers count too,
because hosts that share a machine or a hypervisor are late together.

A suspicion is the hint that a closed connection already gave. It starts a pre-vote, which the other voters refuse unless they suspect the leader too.

## Figures
`bench/mainjob`, on a machine of 8 cores, single runs. The pause is the longest that a client saw, and includes the client's own patience.

| | a6566c3 | now |
|---|---|---|
| a frozen leader, ten hosts of 20 MB | 1,003 ms | 263, 264 ms |
| kill -9, hosts of 1.2 GB | not run | 139, 149 ms, with no second process |
| unplanned elections in the dense shape, and over three regions with jitter | not run | 0 and 0 |

The Go client waited 250 ms before it asked anyone else, so it now gives a quarter of that to a host that answers nothing at all. The figures above are from before that change.
With it, on [sixty noisy machines](../../docs/results/scale-5-sixty-machines-in-cells.md), a frozen machine and two that lost power cost 263, 256 and 441 ms.

## Limits
- A host with 17 to 64 peers keeps a slower rhythm, and one with more keeps none. Without cells a large fleet still waits for the election timeout.
- Nobody is suspected in the first 5 s of a connection, nor for up to a minute after a pause of 260 ms or more.
- An idle host wakes 50 times a second, and sends each peer 25 small packets.
