# A fleet that heals with nobody awake

**Decision.** The directory's leader repairs, as an ordinary driver. It learns who is alive from the long polls that hosts send anyway.
**It holds.** It has run on processes of one machine only.
**Code.** `fleet/healer.go`, `healer_plan.go`, `healer_claim.go`, `roll_call.go` and `room_in_memory.go`. Readiness is in `ready.go`, and drains in `drain.go`.

**Problem.** `repair --watch` was a separate process with the operator's key, and with no unit, metric or alert. It asked every host for a report every 10 s. It did not count memory, and could kill the host that it chose (fleet-5).

## Who is dead

The rates are worked out for 600 hosts and five replicas of the directory. Only the last option was built.

| option | new requests at rest | with a zone down |
|---|---|---|
| The leader asks everyone, as the watcher does. | 60 reports a second, and 600 connections, on one host | the same |
| Groups' leaders tell the directory's hosts whom they miss. | none, but each host looks through its groups | 48 a second at each, from 480 hosts |
| **Long polls say who sends them, and only quiet hosts are asked.** | none | 12 dials a second from each |

A host comes round to each of the directory's hosts every 55 s or so, and is asked after 100 s of quiet. The five minutes count from the first question that it misses, so no host is replaced early.
All of the directory's hosts keep count, or a leader that changed every few minutes would never repair. A host that keeps crashing is up at many looks. So a poll counts only when it ends, and answers only when two come from one process.

## Whose key

[The earlier design](repair.md) kept repair out of the hosts, since any host's certificate could then change any group. Now only those of the directory's hosts can, for two orders and three commands, under a claim that names the host.
That is a real widening: a stolen key of such a host can move replicas. But that host could already forge the directory, and read and write every key through the client port.
I also weighed having each group's leader repair its own group. That needs no new right. But leaders that choose apart overfill one spare, and none of them knows that a zone is down.

## Not fighting

There is one claim, so a healer that simply took it would have done three kinds of harm.

- `rollout back` would have been refused for the hour that a copy takes. Taking the claim by force is safe, but leaves learners, and a soak halts for those. So a command asks for a pause, and the healer first takes its learners back. That wastes at most one batch of copies.
- The claim is also the record of a halted rollout, and a dead host is the usual cause of one. The repair would have cleared that alert. So the healer swaps the old claim back in. If the healer dies too, that record is lost, and status says only that the fleet is mixed.
- The watcher tops up any short group, which undoes `group remove-replica`. The healer touches only the groups of a dead host, and moves that a healer left unfinished.

I first expected a host that joins on the new build of a halted rollout to get its share. That would carry an untrusted build into more groups with no operator. So a supervisor now starts a new host on the rollout's old program, and one that is put on the new by hand waits for `rollout forward`.

## Memory

A fixed multiple of the snapshot is wrong both ways: small keys take several times their snapshot, and a log of overwrites adds nothing to the state. So the leader's live heap is divided among its replicas by their stored bytes.
That overestimates where the application has a large heap of its own, up to a cap of eight times. It does not foresee growth, and hosts that share a machine each count all of its free memory.

A report takes about 0.15 ms more for this (`BenchmarkMeasure`).

## On real processes

30 hosts and 200 groups on one busy machine, with every default, at 065ba14a. Each was run once.

- **At rest,** the directory's five hosts had no connection to any other host's admin port, in 26 looks with `ss` over 260 s. A question would have left one open for 30 s.
- **After `kill -9`,** under `afloat bench` at 200 requests a second with 20,000 values of 4 KiB, the host was missed in 80 s. The repair began 300 s later, and moved its 33 replicas in 1.1 s.
  All 174,655 answers were right, none failed, and the longest pause of the whole run was 146 ms.

**Not measured:** 600 hosts, gigabytes a host, or the limit of a real control group. Each attempt surveys the whole fleet twice from the leader's host, so a repair that is blocked costs that host one report from every host each minute.
A frozen host adds some 20 s to a repair, since each survey waits for it.

## Readiness

A follower's commit index stops at the end of its own log, so it cannot tell that it is behind. Checking only that replicas are proven would have passed the operator's script, and still called a host ready that returns after an hour.
So the host asks its leaders, and uses the driver's own judgement. An empty host cannot be ready before `init`, since a lost volume looks the same. A StatefulSet must therefore start its pods together.

## Drains

An order that names a claim is a driver's, and any other is an operator's. Drivers of f88932a2 already send it so, and no new field was needed, which their hosts would have refused.
The drain is a note in the store, and not in the directory, whose replicas of f88932a2 would drop it. So it is lost with the disk, and a drained host that dies is repaired like any other.
