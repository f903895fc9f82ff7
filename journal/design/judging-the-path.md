# The transport judges a path, and a leader judges itself

This replaces [the rule of progress](progress-rule.md), and adds to [the detector](failure-detection.md).

## The problem
Followers judged a leader by their group's timers: if writes waited and nothing was committed, they complained. Such a timer cannot tell a queued message from a lost one. Four rules corrected it, and overload still
caused elections: 516 in 15 s with 300 groups on slow links. Five writes of 900 KiB a second stopped a group for good. And a flapping leader broke the bound of two timeouts in about one simulated run of 20,000.

## Options
| | verdict |
|---|---|
| A leader that commits nothing for a timeout resigns. | The plainest. An outside trial had it pass 23 of the simulator's 24 impairments. But with 300 groups behind one slow link, most commit nothing for a timeout, so overload alone causes elections. We rejected it on that argument, and **did not build it**. |
| The transport closes every connection of a silent path, and a padded handshake keeps it closed. | An outside prototype had no elections under overload, but broke the bound in 13 of 15,000 seeds. And a stall of half a timeout would cost the whole time for which the path stays closed. |
| **The transport sums a path's silences, and only gives a verdict.** | Chosen. Nothing is closed, and a follower that distrusts its leader goes on following it, so a wrong verdict costs one election at most. |

A sum finds a path that flaps, where no single silence is long. A write needs both directions, so the ends tell each other their sums. The watchdog that closes a silent connection keeps its own clock.

## What failed on the way
- **Each end listened for a while after its last message.** Whatever the two times, there was a gap in which one end talked and the other did not listen. An end that sends, or begins to listen, now says so on the control lane.
- **Any bytes counted as life.** Two hosts that dial at once have two connections on a lane, and the idle one's keepalives hid the blocked one, in 4% of the seeds that lose large packets.
- **Only the excess of each silence counted.** Silences of 0.29 timeouts were then found after 2.3. Those under 0.2 timeouts are still not judged.
- **TLS gives nothing until a record is whole,** so a slow path looked silent. The socket beneath it is watched now. A connection that limits its rate may likewise hold a whole write back, so writes go in pieces.
- **Heartbeats shared the data lane whenever it looked idle,** though the kernel held a second's worth of it. We think that this caused elections under the race detector; they did not recur.
- **A leader's lag was first compared in one number** with its followers', so their sync counted against its state machine. Overloaded state machines then handed over 17 to 24 times in 12 s.
- **The watchdog closed a connection after 2 s, whatever the election timeout.** With a timeout of 2 s, a deaf leader lost its connections just before it stepped down, and could not say so. Two seeds in 300,000 paused for 2.05 timeouts. It now waits for one and a half.
- **Without a timer, a lost answer is lost for good.** So the transport reports a loss on either lane, and a leader keeps the first attempt of a write that is repeated.

[The simulator's entry](../testing/simulator.md#connections-that-behave-as-tcp-does) has what it found with the real detector, and [another](../testing/rules-that-are-needed.md) says which rule each test needs.

## Real links drop packets
The design rests on bytes that keep arriving under overload. The rig and the simulator only queue them, so there it held. On ten machines with links of 40 Mbit/s and packets of 60,000 bytes, a quarter to a third of all bytes were retransmitted,
and sound connections fell silent for 0.3 to 3 s, each by itself. That was our worst guess, and we learned of it last. **In this test the new design is worse than the old,** which had four elections and a longest pause of 1.4 s.

| under 20 s of overload | elections for no progress, by timeout, by handover | longest pause, s |
|---|---|---|
| Every silence of the data lane adds up. | 57, 14, 4 and 34, 5, 8 | 5.7 and 7.1 |
| Linear retransmission for thin streams, and a shallow window of large writes (1ed5590). | 40, 3, 12 | 3.6 |
| **Linear retransmission, and only silences of all lanes add up.** Chosen. | 0, 0, 0 and 16, 10, 7 | 4.2 and 4.6 |
| The same, with the shallow window. | 15, 14, 5 | 5.4 |

These are few runs, and noisy. The size of the packets matters, since the link's queue holds only about eight of them. With packets of 9,000 bytes, the first and the last row had no election in one run each,
and paused for 1.9 and 1.5 s, but 41 and 21 commands still timed out.

The shallow window aimed at one and a half times what a write takes alone, so that the link's queue would never fill. It helped in the rig, and not here.
The sockets still held up to 4 MB, which is what a group may have in flight to one follower. We infer that a write leaves its window once a quorum has it, while the copies for slower followers keep the link full.
The next thing to try is a window for each peer, sized by that peer's acknowledgements. The rig needs a link that drops packets first.

## What is not mended
A leader whose own links or processor are slow looks exactly like overload: bytes arrive, and nobody is ahead of it. To tell them apart, two followers would have to measure the path between them, under that load.
Handing over on trial would make overload cause elections. [That measurement came later](../bugs/check/check-6-a-leader-on-a-slow-link.md), for links that carry little. [The known failures](../../docs/reference/known-issues.md) have the tests.

## Is it simpler?
In the core, yes. In all, hardly: the rules of complaint went, and [the windows](windows.md) brought as much as they took away.

| | before | after |
|---|---|---|
| fields of `Node`, and the timers among them | 83, 15 | 75, 14 |
| fields of `replica`, and the timers among them | 92, 14 | 94, 13 |
| fields of `Shard`, and the timers among them | 37, 12 | 37, 10 |
| named times | 23 | 24 |
| thresholds of size | 29 | 27 |
| places in `raft` and `replica` that set or test a timer | 77 | 67 |
| cores that 4,000 idle groups take | 0.27 to 0.29 | 0.33 to 0.39 |
| lines of `raft`, `replica` and `transport`, without tests | 3,818, 5,915, 1,697 | 3,765, 6,055, 1,945 |

The idle cost is the price of one deletion: every replica is now advanced on every beat, where a long list of conditions said which could be skipped.
