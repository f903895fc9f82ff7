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
With it, on [sixty noisy machines](../runs/scale-5-sixty-machines-in-cells.md), a frozen machine and two that lost power cost 263, 256 and 441 ms.

## Limits
- A host with 17 to 64 peers keeps a slower rhythm, and one with more keeps none. Without cells a large fleet still waits for the election timeout.
- Nobody is suspected in the first 5 s of a connection, nor for up to a minute after a pause of 260 ms or more.
- An idle host wakes 50 times a second, and sends each peer 25 small packets.

## Later: no learning, and no limit on peers
The first two limits above no longer hold. Three rules went: the 5 s of learning, the limit of 64 peers, and the silence that was never reported.

- **The second worst lateness counts, and not the worst.** One stall says little about the next, while starved cores are late again and again. The price is two wrong suspicions of a noisy peer, where there was one.
- **A gap that is one beat too long is no lateness,** since the two hosts' beats are not in step. It used to add 80 ms.
- **A path that carries entries keeps the rhythm of 40 ms, however many peers there are.** Idle paths slow down to 320 ms at most. So an idle host with over 64 peers now sends each about three packets a second, where it sent none.

We did not build a question to an idle peer when a write arrives: only that one follower would suspect the leader, and the others would defend it.

In the stage `frozen-early`, a leader that had just started, or had just stalled for 0.4 s, cost the slowest write 863 to 871 ms at 93481c62, and 124 to 159 ms now. Those are four freezes each.
A later run by someone else had two freezes that still cost 0.84 s. A restarted host kept no rhythm until it was told which peers it wanted, and they learned those gaps. It now keeps one with every peer that is connected.
Hundreds of peers were tried only on two detectors that face each other.
