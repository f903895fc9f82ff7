# A successor rehearses its election before any write is held

**The problem.** Followers say nothing to each other, so their connections closed after five minutes. A successor dialled only after the old leader had stopped
taking writes, and twice in turn: to be elected, and to commit. With 700 ms to connect, writes paused for 1.4 s. No benchmark ran long enough to see it. A
draining leader also kept handing over to hosts that could not win: 26 elections in 30 s.

**The choice** has two parts, since a failover cannot be prepared.

- The leader sends `Prepare`. The successor catches up and holds a pre-vote that starts no election, while writes go on. Only when a quorum has answered are
  writes held. A handover that fails is tried again later each time, up to 3.2 timeouts, and with another voter first.
- Voters keep the control and data lanes to each other open. A connection that carries no messages sends no keepalives either, so that costs only sockets. (Control lanes have since gained a [rhythm](failure-detection.md).)
  It listens anew when it is used, and so still finds a black hole.

Sending appends over the control lane until the data lane is open would need one connection less, but it reorders forwarded writes. It was not built.

**A wrong guess.** At first the rehearsal only started the dial of the data lane, and we took it that both dials end together. A test that lets one of
the two through showed the successor campaigning with no way to commit. The rehearsal now goes out on the data lane, and is answered on the control lane.

**Figures.** `go test -run XXX -bench HandoverWhen -benchtime 1x -count 6`: five hosts in one process, with real syncs. The followers' connections are closed just before the
handover, and each dial takes 1 s. It ran on five cores of a shared 32-core machine with a load average of 200, so the second row is the noise.

| longest write, ms | | | | | | |
|---|---|---|---|---|---|---|
| during the handover | 15.8 | 14.8 | 9.9 | 10.2 | 11.6 | 22.7 |
| in as long without one | 12.1 | 16.4 | 18.2 | 9.4 | 9.9 | 12.5 |

**Left.** A silent connection that a firewall drops without a word is noticed only when it is used, after 2 s. A handover then merely takes longer, but a failover waits for it.
