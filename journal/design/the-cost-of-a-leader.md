# A leader compares its cost with its followers'

**Decision:** each replica knows what it would add to a write as leader, and a leader gives way to a follower that would take under half as long.
**Holds:** yes, for distance, slow or starved processors and slow state machines. Links and hangs keep their own rules.
**Code:** `cost.go` and `echo.go` in `internal/leadership`; `internal/starvation`; `TransferUnlessSlower` in `internal/replica/fitness.go`.

## The problem
A leader was replaced only if it fell behind. One that took 100 ms for each batch, had 4% of a core, or stood 400 ms from its quorum, kept up and stayed ([check-6](../bugs/check/check-6-a-leader-on-a-slow-link.md)).

## The comparison
A cost is the round trip to a quorum, plus the longer of a batch and of four waits for the processor. A follower's sync counts on both sides.
The leader's own disk is no term: a commit does not wait for it, unless it would under any leader. Each replica measures itself, so a follower that is sent its entries late does not look slow.
A leader whose cost is under a fiftieth of a timeout asks nobody, so a healthy rack sends nothing for this.

| to tell a slow processor from a busy one | verdict |
|---|---|
| Hand over on trial. | Not built: overload would cause elections. |
| Have the successor send padding. | Tried earlier, and undone. Padding is cheap where real writes are not. |
| **Compare how long threads wait for each second that they run,** from the kernel's statistics. | Chosen. The leader's wait is carried over to the follower, scaled by the ratio. Up to four times counts as usual, since a host's own load causes that much. |

## A processor that is slow, and not starved
The kernel's statistics do not show a throttled clock. So each host also times 10,000 dependent multiplications, the quickest of four tries, at most four times a second and only when asked.
The figure that hosts compare is now that time times the starvation, in the same field and the same rule. Dependent steps were chosen since a busy sibling thread should hardly slow them; they do not show slow memory.
A preferred leader that has given way is not asked back while its figure is over twice the leader's. That replaces the fixed threshold of a starvation of eight.
In simulated time, where the test tells the pace, a leader ten times as slow goes within three timeouts, and one 1.7 times as slow stays. No really throttled processor was at hand.

## Never going round
A replica forgot its cost as leader after 600 timeouts, so where whoever leads is slow, each voter led again that often. A slow leader's echoes now renew that memory, which lapses only after 600 timeouts without a slow leader.
The wait before a preferred leader is asked back had a cap of 600 timeouts. That is deleted, so one that is slow only while it leads is tried 14 times in a week of one-second timeouts, and not 1,000. Only a trial can show that it was mended.
To remember for ever was rejected: one bad minute would bar a voter from relieving a slow leader months later. The price is that a voter which gave way, and was mended during its successor's own slow spell, does not relieve it unless it is preferred.

## What it does not replace
We aimed at one rule, and have three. `lag.go` stays, since a follower of f88932a2 tells no cost, and a hang must be found in half a timeout.
`speed.go` stays, since only bytes can measure a link. It now starts when writes queue, and not when they are refused. It times a slow path again at once, and not after three timeouts.
It asks twice the leader's traffic of a successor, and not eight times, and then holds the leader's own paths to half of that goal.

## Figures
Stages of `test/promises`, five processes on four shared cores of a busy machine, 1,000 checked writes a second.

| the leader | replaced after |
|---|---|
| has 4% of a core | 1.4 s |
| has 8 Mbit/s | 2.8 s |
| is 400 ms from its quorum | 4.0 s from the first write, with none of 15,000 refused |

## Wrong guesses
- **That an echo shows only distance.** On a full link it waits in the router's queue, 100 ms there, and a flood caused seven transfers. Distance now counts only while no shard's writes take much longer than their trip.
- **That slow commits should start the timing of links.** The probes then pushed a lone write, which the link carried just in time, over its limit.
- **That a follower must be able to take over throughout the comparison.** At 400 ms it seems a little behind on some beats, and the far leader stayed.
- **That only a leader that gives way need remember its cost.** If whoever leads is slow, two hosts passed the leadership to and fro, because the second always left by request.
