# money-2: wrong clocks fired timers early, or stopped payments

**Who found it.** Testers of restores, of the clients' record, and of the core.

**How it showed.**

- A recovery's survivor was 200 hours fast. All 40 holds of a day lapsed, 29 of them in other groups.
- A group was founded with one voter, whose clock was an hour ahead. A host that was being added believed that first membership, and the time jumped by the hour.
- Two of three clocks were 200 hours ahead for two seconds. A hold of an hour lapsed at once.
- One host was down, and another's clock was 3 s off. No payment was made.

**The cause.** The time was the median of the wall clocks of whoever a replica took for the voters, and nothing remembered what it had been a second before.

**The fix.** [Hosts carry the agreed time](../../design/carried-time.md), and ask other hosts besides the voters.

**What is left.** Most clocks that are wrong for over an hour, against status's warning, or while no host carries the time, still move it. After a restart of both survivors, one wrong clock beside one dead host still stops timed writes. A restarted sole voter that is cut off from the rest of a small cluster trusts its wall clock. The design says why no rule can mend these.

**The cost.** An idle kit host asks up to six others once a minute. A cold start beside a dead host waits two election timeouts. In a cluster of over seven hosts, a restarted sole voter that reaches no other host refuses timed writes.

**The tests.** `TestAShortJumpOfEveryClockDoesNotMoveTheTime`, `TestOneWrongClockBesideOneDeadHostStopsNoTimedWrite`, `TestASoleVotersWrongClockDoesNotMoveTheTime`, and those of `internal/clock`.
