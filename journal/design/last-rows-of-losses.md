# Smaller ways to lose a write or to report false safety

## Links that nothing uses

`safe-to-stop` tried only the bulk lane, and ignored an order to try that failed. The lanes are separate connections, which either end may have dialled, and three stops had stalled a group where only one side's were bad.
A trial now passes once each lane has returned a probe. The bulk lane goes first, since a probe that is lost costs its lane the connection. An order that fails is a refusal.

Status needs trials that nobody has asked for. To try at each status would make it take 5 s in a fault. To try every link on a timer would cost a host with 64 peers 6 MB a round.
So a host tries one link every ten seconds, on the bulk lane only: 3.3 KB a second. With 64 peers a round takes up to eleven minutes. Status does not list the links that were not lately tried, and `safe-to-stop` never relies on it.

A new leader called a hung voter healthy for 0.3 s, because nothing had settled. Its status now demands that a member has applied the earlier terms, as a change of members always did.

A cut between admin ports still shows only after 30 s, which is three long polls. It stops no group. An order to go back that meets it is refused, and stops no host.

## Advice to vouch

Status knew one host of a restored cell to be old, and advised vouching for the other four, which lost a write. It now advises none for a host that is unproven in a group with a known old copy.
That goes by host, not by group, since a vouching does. Once the operator has accepted the old store with `--old`, the advice returns.

## A former mirror under `--into`

A backend there without `SERVED` is deleted only by a run that has made it, or has opened it and found it no newer. Any other run sets it aside.
To set aside every such backend would leave one behind at each `storage abort`, and free no room when a mirror is evicted. To write `SERVED` for mirrors too would widen the false alarm after a lost `RUNS`.
Status no longer says to restore from a kept backend. It says to save it, and when it is the newer.

## Salvage

`EPOCHS` loses one group at a change of history, not all. That costs two syncs for each such batch, where it was one for the first.
`Attest` is part of `backend.Backend`, so the compiler demands it. The wrappers of the simulator and of the store's rig had hidden it all along. They still leave it out, now in so many words, since it would change every seed.

## A commit by hand, and an export

Both were already refused in the tree that was merged (`TestACommitFailsWhileOnlySomeHostsAreUpgradedByHand`, `TestAnExportOfAGroupWhoseReplicasDifferIsPartial`).

## Warnings of two histories

A stale replica of a history that was given up cannot lead, so beside a leader it is a notice, not a problem. A report that two histories have met is dropped once both hosts show that they no longer differ.
A repair that tops a group up gives the replica to a host with one that was given up, even in a fuller zone. That is where the group was before, and `rebalance` spreads it.

## Two recoveries that know nothing of each other: not changed

The proposal was to stop both when they meet, and have the operator name one. For a second reader, the reasons against:

1. It saves no acknowledged write. Both histories have answered before they meet, and one of them must be given up whoever chooses. The loser's replicas are already stopped and kept, status names them, and `group recover` can go back to them.
2. It was built once ([fleet-42](../bugs/fleet/fleet-42-recoveries-that-know-nothing-of-each-other.md)), and a spare that remembered an earlier restore then stopped every group of a sound fleet. `TestASpareThatRemembersAnEarlierRestoreStopsNoGroup` holds that.
3. The second operator has named as dead a host that runs on. That is the fault model's given-up majority, and it has the same safe default: switch those hosts off first.
4. The expected failure demands that the later recovery wins though its clock is behind, which stopping both would not satisfy either.

What stopping would gain is that the wrong history takes no more writes between the meeting and the operator's choice. A narrower rule could have that: stop only if both histories have live replicas. It needs each recovery's parent on record, and was not built.

## Room for new fields

No row needed a new stored field in the end, so nothing writes an extension yet. The readers are built all the same, since they help only from the release after the one that has them.
`STORE` takes its new magic only while it has an extension, so every store of today stays as 4e5f285d reads it. The directory's tags have no mark for "required": a replica that refused such a command while a later one applied it would diverge, and a level already keeps older builds out.
The data that earlier fixes hid in other fields stays where it is, because 4e5f285d reads it there.
