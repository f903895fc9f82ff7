# Admission by size, and windows that allow for distance

**Decision:** a group's writes are admitted as three flows by size, a window is a rate times the round trip plus an aim, and costly reads take turns.
**Replaced** by [one admission](one-admission.md), but for the reads. This code is in commit 259e59f9.
**Held:** yes, except where one write from each leader takes most of the request timeout.
**Code:** `flow.go`, `window.go`, `admission.go` and `read_turns.go` in `internal/replica`; `internal/leadership/echo.go`; `internal/raft/oversize.go`.

This builds on [the windows](windows.md).

## The problem
A group was overloaded as a whole, so a flood of large writes had its payments refused too. A job ran every ready read, so reads of 1 MiB stopped writes for seconds.
A window took travel for work, so a round trip of 400 ms was refused as overload.

## What replaced what
| now | before |
|---|---|
| Three classes aim at queues of 0.75, 0.5 and 0.25 timeouts. | One aim. It was doubled for small writes while large ones flew, and cut to a sixth while a voter was behind, but not below four times the quickest commit. |
| Under overload, a follower that is behind has 256 KiB in flight. | That shorter aim, which slowed everybody. |
| A write may queue for two round trips more until its flow is found overloaded. A small one at its leader may queue three times as long. | A lone writer could queue twice as long. |
| The flow that has sent nothing for longest is next. | First come, first served, so a refusal cost the turn. |
| A round has a beat's worth of writes in all. | It had that for each route. |

Four rules are new, and replace nothing. A write that could no longer finish is refused. A round sends one oversize entry. A long backlog leaves one append at a time.
And a disk with a backlog gets longer before it counts as hung. So there are not fewer rules than before.

## Distance
[The first attempt](../bugs/check/check-8-latency-is-not-overload.md) timed a read, once, and stalls passed for distance. An echo takes the control lane, is repeated on each beat while writes wait, and only the lesser of the last two counts. Echoes that return within half a beat of each other are one, since a stall releases them together.
At first the least of one to two timeouts counted. When the round trip then rose by 400 ms under 1,000 writes of 3 KB a second through a follower, 1,260 to 1,532 were refused in simulated time. Now none is (`TestAJumpInTheRoundTripIsNotRefused`).
To add the trip to the aim is not enough: a window would grow by (trip + aim) / trip in each trip, and need seven to go from 16 KiB to 2.4 MB.
So a write shows a second rate: the bytes of its train, over the time that they did not travel. That is a true lower bound, and opens a window in two trips.
We did not build the plain dispersion of a train, since a disk finishes a whole train at once.

## Reads
A query's cost is not known beforehand. A job therefore stops after 4 MiB of large results, or after a beat, and the replica remembers which queries were large. Small reads pass those, which matters because the Go client reads before it writes.

## Figures
Stages of `test/promises`, five processes on four shared cores, every answer checked. Single runs on a busy machine; "before" is 93481c62.

| stage | before | after |
|---|---|---|
| `flood-of-writes`: 2,400 payments | 941 refused, p99 2.3 s | none refused, p99 0.65 to 0.75 s |
| `flood-in-rollout`: 6,000 payments | not run | none failed, p99 0.55 s |
| `flood-of-reads`: 1,200 payments | not run in its present form | none failed, p99 0.29 s |
| `long-trips`: 5,000 writes at 400 ms | 2,818 refused, at f88932a2 | none refused |

A first `flood-of-reads` had 3,000 clients that each hashed every answer. It overloaded the rig's own process, and gave payments a p99 of 4.5 s before and 1.9 s after.

The independent test that found the reads of 1 MiB had seen writes stop for 4.7 to 15 s. In one run they now stopped for 0.14 s at most. Its slowest read still took 15 s.
We guessed at replies that queued on the connection. In fact the hosts refused in time, and the door retried each refusal until the flight's deadline, which is 15 s for a tagged command. It now passes on the refusal of a tagged read.
With five processes on a very busy machine, at three times the peak for 8 s, the slowest read took 15.2 s in one run before, and 1.4 and 1.5 s in two after. Stock clients do not retry, so theirs are still retried for 4 s.

### The peak
Three alternating runs of 2 s on 32 cores, whose host was busy. 5025ed06 has much other work too, so this does not show what flows gain or cost by themselves.

| | f88932a2 | 5025ed06 |
|---|---|---|
| after the switch, 1,000 groups: writes refused | 2,012, 5,025, 14,568 | 8,884, 0, 0 |
| the same: thousand writes a second | 163, 214, 169 | 213, 221, 223 |
| the same: µs of CPU a write | 68, 47, 55 | 63, 58, 61 |
| flat, 32 groups: thousand writes a second | 777, 1,005, 433 | 702, 583, 499 |
| the same: µs of CPU a write | 19, 15, 24 | 18, 21, 23 |

**The aim of no refusal at that peak is missed** in one run of three. Flat's median is lower, within a range too wide to judge by.
On a crowded machine, the commit of flows alone went from 176, 143 and 205 thousand, each with over 19,000 refused, to 239, 107 and 125 thousand with none.
There the peak after the switch was only 29 to 42 thousand, so the writes in flight were three or four seconds' worth, and about 100,000 were refused in each run.

## Wrong guesses
- **That pauses-12 was a matter of turns.** Fair turns left two groups of eight with nothing. One waited behind copies for a follower that was behind. The other was starved by our new refusal of late writes, which went by one stale timing for ever. It now spares a fresh write.
- **That heartbeats were late because a busy leader's clock is slow.** Sending them after each late round changed nothing. A round with two copies of 900 KiB is itself 0.92 timeouts in that test, hence `oversize.go`. We have seen that need only in simulated time.
- **That a leader's own disk could pace the single writes of five leaders.** Unknown outcomes fell from 23 to between 1 and 5 with or without that, so it was removed. They need credit from the receivers.
- **That a limit for a follower could simply lapse.** It was then sent 4 MiB in one round, which paused its group for 2 s.
- **That a group's window could start at a share of 16 KiB.** With 1,000 groups that is one write, and it only doubles in each trip through a full queue. At the peak, groups were refused while the shared window had room.
