# Idle groups sleep

**Decision.** From protocol level 3 an idle group sends no heartbeats and runs no timers. One pulse for each pair of hosts stands in for them, beside the failure detector.
**It holds.**
**Code.** `internal/raft/{sleep,contact}.go`, `internal/replica/sleep.go`.

## The problem

50,000 idle groups cost each host 0.9 cores, and 0.42 with [everything else that was done](permits.md). The floor for heartbeats is a few cache misses for each of 4.4 messages a replica a second, so only sending none gets further.
With sleep, 100,000 cost 0.02 cores, which is about what an empty host costs.

## Why the detector is not enough

The plan was to rely on the transport's detector alone. But heartbeats do more than show that a leader lives, and the detector says only "this peer has fallen silent", once.

| heartbeats also show | what stands in |
|---|---|
| that a member has restarted, perhaps on an old or empty disk | the host's boot, in each pulse and in each offer and agreement to sleep |
| that a member is back | pulses go on while it is away |
| that a path works in both directions | a pulse needs a reply |
| who is fit to take over, and who is healthy, for drains and the rollout driver | the fitness in a pulse. A leader recalls its peers from their hosts' pulses before anyone looks |
| that one replica has stopped | nothing can, so that replica keeps waking the others |
| a seat that awaits its acceptance; a partial partition | the group is roused, or does not fall asleep |

So each shard sends pulses, and the detector only makes a failover early. A digest of all sleeping groups in each pulse would catch any disagreement. It was not built: hosts divide groups among their shards differently,
and under load the digests would never be equal. The rule is instead that whoever is awake keeps talking until it is answered. A replica that is deleted cannot, so a reported loss rouses the groups shared with that peer,
and a patrol rouses each group after ten minutes or more.

A group must sleep beside a dead member. Otherwise one kill would wake all 100,000 for good.

## A wrong suspicion must be cheap

A suspicion concerns a third of all groups. They only join the line for permits, still asleep, and each looks again when its turn comes. The suspicion sends a pulse, whose reply ends it.
Only when a host has restarted, or has been silent for a timeout, do all its followers wake at once, so that none goes on naming it as leader.

## When to fall asleep

Falling asleep costs one exchange of heartbeats, and waking costs nothing, so soon is best. At first a group stayed awake for half a timeout after any request. Now it does for as long as requests have been coming, from 50 to 500 ms.
With half of all writes spread over 100,000 groups, that took three hosts from 17,000 to 34,000 writes a second, and a read of every group from 9.1 to 5.1 CPU seconds (one run each, on a busy machine).

## What went wrong

- A repeated agreement woke the leader, which offered again. On a long round trip that never ended. The simulator's new check, that every healed group sleeps, found it in seed 43.
- Each of two hosts sent its own pulses, and went on after the leadership had moved. Where hosts share one group, that cost more than heartbeats: 69 messages a second for a host of a simulated fleet of 30, against about 50.
  A pulse now counts as a reply if its sender has had one, and unneeded contacts are dropped. That gave 39.
- One busy group among 100,000 had a median of 7 ms, against 1.2 alone. The sleepers were not the cause. Creating them had saturated the host, which then [batched its requests](scarcity.md) for up to 160 s.
  Stalls that no request meets no longer lengthen such a spell.
- A planted bug that hides a member's restart from its leader took the sweep 1,658 seeds, since some follower usually wakes the leader anyway. A script without requests catches it at once. One that lets a pulse confirm a read fell to seed 7.
