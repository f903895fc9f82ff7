# Handshakes after a blackout on busy machines

**The problem.** With certificates and 50 hosts to a core, a fleet never returned from a blackout. A handshake costs both ends about 1.3 ms, also if it times out. Hosts made new ones faster than the cores could finish them, and all timed out.

The runs below have 150 hosts and 4,000 groups on three cores, one run each. The machine's other cores were full, which slowed these: the fleet without certificates took 70 s, where its finder saw 25. "Connections" are those accepted after the blackout.

| step | connections | handshakes that timed out | outcome |
|---|---:|---:|---|
| before | 378,000 in 198 s | 223,040 | no host answered |
| Repeats take one of eight turns, and questions to one peer are shared. A proxy stops connecting to every host. | 73,000 in 85 s | not counted | no host answered; stopped |
| A dialler with TLS waits 5 s, and direct questions begin slowly | 46,000 in 85 s | not counted | no host answered; stopped |
| Handshakes get longer while others succeed slowly | 50,000 in 160 s | 1,517 | the hosts had their answers after some 90 s, and stayed too busy to report |
| Far hosts are asked over lines, and only one in three timeouts while handshakes are slow | 39,000 in 181 s | 220 | status reached most hosts after 100 s |
| Keepers are asked over lines too, and introductions keep to a host's peers | 36,000 in 188 s | 491 | likewise, after 140 s |

| 75 hosts on two cores | connections | handshakes that timed out | outcome |
|---|---:|---:|---|
| before | 198,000 in 123 s | 97,788 | no host answered |
| after | 12,300 in 62 s | not counted | **healthy after 62 s** |

So a host made about 2,500 connections and went on, and now makes 160 to 240.

**Wrong guesses.**

- *A bound on the handshakes in flight is enough.* With hundreds of runnable threads, each step of a handshake waits for a round of the kernel's scheduler. So even a few took over 5 s.
- *The transport is all of it.* Each proxy went on to another host four times a second for the topology, and kept every connection: 7,600 were open.
- *A question leaves nothing behind.* It was made on a lane, so each host went on watching every host that had asked it, and saving its byte counts, in every beat.

**Not built.**

- *Doubling the timeout after each failure.* Behind a proxy that accepts and then drops, a healed path would be found up to 30 s late. Only a slow success shows that waiting helps.
- *One queue for all dials.* A few frozen peers would hold every turn, and a sound peer would wait behind them.
- *Resumed TLS sessions.* No process has one after a blackout.

**What is left.** At 50 hosts a core the idle fleet itself filled these cores, with keepalives and the scheduler. Some hosts then miss the one second that `afloat status` gives them, so `limits/2` was not seen to pass. It was not run on an idle machine.
