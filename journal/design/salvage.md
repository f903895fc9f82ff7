# Salvaging a damaged store

**Decision.** A start whose authority does not open copies what can be read into a new instance, believes an entry only if the group's newest readable state gives it the same term, and goes on as an old disk.
**Holds:** yes.
**Code:** `backend/internal/salvage`, `backend/flat/salvage.go`, `backend/pebble/salvage*.go`, `internal/store/salvage.go` and `readable.go`.

**Problem.** One lost sector of the shared log, or one table of Pebble, cost all of a host's replicas. A sole copy could not even be exported (storage-20, storage-6).
[The earlier entry](../limits/impossible-damage-while-down.md) held that no replica could trust its log beyond the damage. That was wrong.

## Which entries to believe

| rule | outcome |
|---|---|
| A group goes on past a gap if its next append has the next index and the same term. | A first sketch, for flat's export only: 25.4 of 30 groups whole on average, 0 at worst. It drops every group whose next change is a vote, a snapshot or its creation. |
| Tag each entry and state with the gaps before it, and reason about each boundary. | Argued only. Every case came down to the next rule. |
| **An entry counts if the newest readable state gives its index its term.** | Kept. A replica stores `State.Terms` with the first entry of each term, so any state describes the whole log, and Log Matching does the rest. It needs no order, so it also suits Pebble's tables. |

Log Matching does not hold across incarnations, and a recovery's first term and index can well equal those of the history that it replaces. So there are three more rules. A state of another incarnation drops the entries before it.
A recovered state with nothing known before it drops those from before the gap. And if a group has a newer snapshot file than its state names, entries behind a later gap are dropped, since a recovered history arrives as a snapshot.
That last rule also costs a group that was only writing a snapshot. The sweeps use recoveries that repeat term and index on purpose.

With one group to a batch and 20 groups, each sector of the log in turn: 18.1 groups whole on average on flat (80 sectors) and 18.8 on Pebble (141), and never a loss in a group that had nothing in the sector.
With sectors and whole files of every kind harmed, 3.2 to 4.8 of 6 groups were whole. A busy host has many groups in a batch, so a sector costs more there.
On real processes, a host with 64 groups at 45,000 writes a second of 1,000 bytes lost one page of Pebble's log: 59 groups lost their newest entries, since one batch had them all. Its start, with 400 MiB of log, took 16 s on a busy machine, and the export 3 s.
To keep the front of a damaged batch was rejected: in flat its entries have checksums, but the group's number before them has none. In Pebble the chunks before the damage could be kept; that was not built. [Both came later](../bugs/storage/storage-53-a-salvage-dropped-sound-entries.md).

## What standing

The lost bytes may have been any group's vote, acknowledged entry, or whole replica. That is exactly an old copy of the disk, for which the rules are modelled. So the salvage raises the sync number in `STORE` beyond the new instance,
and the ordinary start finds the disk behind: all stale, a new id, no acceptance. No rule on votes was added. A group with a state after the last gap has forgotten no vote, and could stay proven; but the last sector may be the lost one, and a refill from peers is cheap.

## Choices

- **A copy, not a repair in place.** The damaged files stay as they were, a crash repeats the salvage, and an earlier build opens the result. The copy is listed in `STORE` as one to delete until it is complete. It costs room for the log.
- **Set aside, not a kept instance.** A kept instance that cannot be opened would fail every later rollback to its backend, in f88932a2 too.
- **A store with a way back is still refused.** A rollback to a complete mirror loses no write and no standing, and a start should not change backends by itself.
- **EIO.** A passing error must not cost the standings, so the authority is opened again, and once more after it has been read. Each time [one read must fail for a second](../bugs/storage/storage-36-a-sound-store-was-salvaged.md). Over 1,024 bad sectors, or EIO with nothing readable, are a disk that is away.
- **Pebble** cannot open without a table, and `SSTables` fails on one that is missing. `DebugCurrentVersion` lists them; it is meant for debugging, so a new Pebble needs `TestALostTableThatHasNoDuplicateDoesNotCostTheInstance`.
  A table that was damaged, and not lost, was overlooked at first: the start did not read that block, so it opened, and any compaction of the table would have stopped it. Each start now reads the tables, which hold only keys.
  Pebble's reader of batches panics on a record that ends early, which the sweep of near-misses found.

## A second checksum for every mended bit

Flat's entry and frame checksums have one polynomial, so damage that fools one fools both. To stop mending there would have made one bit cost every standing. The header has no free word, and the format is frozen.
So a batch ends with a cut at 2⁶³ plus a CRC-32 of another polynomial, which every build replays as nothing. It costs 13 bytes and one more checksum a batch, and deleted the rules on short and long entries.
`STORE` has no room either, so its SHA-256 lies beside it, unsynced. Pebble's manifest and bolt's values have no place for one. The manifest's bit is still turned during a salvage, only as a hint of where to look.

## Old blocks of a duplicate

A duplicate ends in a stamp whose count is a checksum, and an old block of one in the log's tail passed for a count of commits. Another magic would have left the freed blocks of older duplicates as they are, and f88932a2 could not have used the new ones.
A sync already writes its stamp twice, so the reader now demands the twin. No byte changed.
