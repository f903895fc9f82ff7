# A group's histories are totally ordered, and none serves before it is on record

**Decision.** An incarnation's high half is an epoch. Package `fleet` reserves it, rebuilds, and then records it; the survivor is silent until it hears of the record.
**Holds.** Yes, once no survivor runs f88932a2.
**Code.** `backend/state.go`, `internal/replica/recorded.go` and `gate.go`, `fleet/recovery.go`, `recorded_recoveries.go` and `accusers.go`; the model is `test/spec/recovery.pml`.

## The problem

[core-62](../bugs/core/core-62-an-unrecorded-survivor.md) took five fixes and stayed open. An incarnation showed only its parent, so two recoveries of one history were rivals,
and `rivals`, `recoveredAfter`, `isLater` and `refuseStray` guessed which counted. A survivor served before anybody knew of it. And two rivals drew the same 16 bits once in 65,536 times.

## How to order them

The incarnation is 64 bits on the wire of both dialects and on disk, and f88932a2 must go on reading it. So there are 32 bits, and old values fill them from 0x10000000 up.

| option | why not, or why |
|---|---|
| The clock alone, as in the review's sketch | Two survivors that both know an epoch ahead of their clocks both take the next. With a tie, the record names both, and both serve. The model shows it (`NOT_RESERVED`). |
| The host's id in the low bits | Ids have 64 bits. Ten of them would leave 17 minutes to a tick, and still tie for ids 1,024 apart. |
| A serial in the old format's 16 random bits | f88932a2 would see the same descent as before, but nothing tells a serial from an old random value, and there is no room for a clock. |
| Only the record's order | It needs no new format, but orders nothing without package `fleet`, nor two records after a restore. |
| **Unix seconds, reserved in the directory, rounded up to the survivor's rank** | Chosen. |

The driver holds the claim when it reserves, so the epochs of one directory rise strictly, whatever the clocks say. The clock decides only where nothing in reach knows of the earlier recovery.
For that case, and for library users, each member has its own residue modulo the number of members, like a Paxos ballot.
Without a coordinator 32 bits cannot rule out every tie: the same host, or two whose logs list different members, can still tie within the same seconds. `docs/limits.md` says so.

The old format's top four bits count recoveries, so comparing integers agrees with descent for any mixture of old and new, up to f88932a2's sixteenth recovery.
It does not agree with the record for two old rivals, of which the later may have drawn the lower number. So `Recoveries.Replaces` lets the record overrule the integers. That is the one rule left about rivals, and stored data needs it.

**The reservation** is a list in the record, under the key 0 ([at first](../bugs/fleet/fleet-34-an-id-with-its-top-bit-set.md) under `group | 1<<63`). A new field would have been cleaner, but a replica of the directory on f88932a2 would drop it, and its checksum would differ.
A reservation fences nobody, so a survivor that refuses leaves nothing to undo.

**A rerun rebuilds again unless its survivor has the last reservation.** I first meant only to record it. The survivor of a later run that was cut off would then have been silent, but higher, and would have stopped the live leader when its host was added (`FINISHES_AN_EARLIER_RUN`).

## Silence

The gate is in `stopped()`, so status shows it with no new field. It applies to a sole voter only. A history with several voters was recorded before it grew, and a follower that has not heard yet must not refuse.
`Change` is let through, since an empty change is how any build's command confirms the incarnation. The driver and the host's order both refuse a real one.

**That first lost writes.** I had the gate only where requests are admitted, and exempted stale replicas, which may be backups. But a survivor is stale from its rebuild until its new ticket is synced.
It admitted requests in those milliseconds, and answered them once it led. The check of promises found that under load, in three recoveries of three; my tests sent nothing just then, and the simulator, which learns of a history when it is synced, cannot.
Now `checkRecord` ends whatever waits, before every step (`TestRequestsThatArriveAsASurvivorIsRebuiltAreNotAnsweredBeforeTheRecord`). The same window had hidden from a survivor that another recovery was recorded meanwhile.

The gate is off for library users (`Config.AwaitsRecord`), whose `Recover` has no record to wait for.

**The directory's own group** has no log to write to. The command hands the reservation, and later the record, to every host that answers, and to the survivor last. So it is gated like any other group.
f88932a2 ignores `opRecover` unless the incarnation descends in its own format. The survivor therefore takes a snapshot after that op, and later members never replay it.

## Learning the record back

The record is a set that only grows, merged between any two copies of one cluster. A host hands it to one of the directory's hosts when it has more than that has shown.
Those cache it and hand it on at once. The log gets it with the next move or recovery, since the only op that f88932a2 applies the same way needs the claim.
The cost is that a member's lie is permanent. With the total order, the runbook "Restoring the directory a second time" is gone.

## Holding answers

Blocking the shards' loops would have been ten lines, but a false accuser would cost every led group an election. Holding new requests would have let those in flight through.
So the gate is where answers leave: one atomic load for each. It shuts in the transport's callback, before the check is even queued, and once for each accuser that proves wrong.

## On real processes

Nine hosts, with the directory and one group on three of them, of which two were killed for each recovery. In turn: f88932a2 recovered both; this build did, with the other eight hosts on f88932a2, which then took replicas;
the survivor went back to f88932a2; this build's command recovered on an old survivor; the old command was stuck on a new survivor, which stayed silent until the new command finished it; and the fleet was restored as a new cluster and went back to f88932a2.
A counter rose by one at each of 13 steps, and the directory's three checksums agreed after each regrowth.

An old survivor adds one to the top four bits, which puts its group's epochs up to eight years ahead of the clock, or further. Reservations still order them, but the clock no longer does.

Three retired hosts of five were started while the others were down or frozen, and served one client each. A fourth was then started, and told them.
The last write that they acknowledged came 4.0 s before their client ports closed, against 2.1 s with f88932a2 (one run each, v2).
