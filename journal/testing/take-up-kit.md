# Rereading the merge where moves meet request ids

Two places were reread, by trying to break them. Neither runs a write twice. The first broke the reserves of level 4 in two ways, which are mended.

## `internal/machine/handover.go`

| attack | result |
|---|---|
| Both tables are full, as those of old groups are. | **Broken.** An import put all of the giver's sessions behind the taker's, so it evicted every client of the taker. A payment that had just been made to a key that never moved got `TOOOLD` on its retry. A client that both tables knew kept its old place. Now the two orders take turns. |
| The giver has over 2 MiB of results. | **Broken.** The export's smaller limit also halved the size of a reserved result, to 32 bytes. No reply of kv to a single write is between 33 and 64 bytes, but other kinds' are. |
| The taker has run no request with an id, so its flag for reserves was never set. | Holds: `Import` sets it. |
| The surplus after `absorb`, and `trim` of a session that the merge has just evicted. | Holds. Such a session has no records. One session can stay above its 16,384 records, within the bound for all. |
| A retry reaches the giver after the freeze, or the taker before it serves. | Holds: `mayHaveRun` sends it to the table, which runs nothing. |
| A door's batch has a key of a frozen slot behind one that is served. | Cannot happen: a batch is of one slot's lane. |

What remains:
- A table has room for 4,096 clients, so one move keeps the newest 2,048 of each side, and each further import can double a silent client's rank.
- If reserved results alone exceed 2 MiB, an export drops those above 32 bytes.
- By arithmetic, an export with reserves can reach 5.5 MiB, where `move.Store.Pack` promises 4. With the last 2 MiB of changes that still fits a command's 8 MiB. It was not run.

## `route/dispatch` and `probeMSet`

These were only read. Nothing was found.

- `missedTurn` asks `mayBeApplied`, after the answered attempt has left the count of open ones. `goOn` carries the doubt to the next group, with the old id, so such a write is never held, renumbered or refused for its turn.
- A write that has followed its key holds back `Done` in its first group until it ends.
- The probe's `After` is beyond `maxIndex`, so `leapPast` does not make it valid in a group that has taken slots. A frozen slot declines it, and it is sent again.
- If the slot moves meanwhile, the taker's answer marks the giver as taking `MSET`. That is true, since a move needs level 5 of both. The command then looks its group up again.

The kit's own loop above the dispatcher did call a write "not applied" that might run: see [late attempts](../design/kit-attempts-and-event-names.md).

## Tests

`TestAWriteThatIsSentAgainGetsItsReplyBeforeDuringAndAfterAMoveBetweenFullTables` (`test/e2e`) runs real hosts and a door. Two groups have 4,000 clients each, and seven more leave 70,000 writes without `done`.
One client sends its 16 payments to each group again and again with `ONCE`, while the slots go to a used group, a new one, and back. It fails without the turns.
My first version passed without them, since its client had written last, and so was among the 88 that were left.

`TestAnImportBetweenFullTablesKeepsTheNewestClientsOfEach` and `TestAnExportKeepsTheReservedResultsBesideLargeOnes` hold the two mends in `internal/machine`.
Not tested: a stock client's resent pipeline without `ONCE` across a move.
