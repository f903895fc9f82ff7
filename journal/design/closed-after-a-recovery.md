# Closed after a recovery

**The problem.** An operator who recovers a group agrees to lose its last entries. But those may have brought rows of any age from another group, and the group then served the slots without them. They may also hold one end of a message.

## Slots

A slot is closed if the group learns from others of a move that brought it. That includes a slot which went away and came back, of which the group has old rows. The one exception is a sealed copy that the giver's state shows to be the committed attempt.

## Messages

| option | why not |
|---|---|
| Compare receipts with every peer, and stop only the lanes that show a loss. | It adds a row to each delivery and each forgetting. A courier may hold an acknowledgement of the lost history in memory, and a late parcel may be on its way, so each peer would also need a fence. |
| **Stop every lane of the recovered group.** | Chosen. It misses nothing, and adds nothing to a message. It also stops lanes that have lost nothing, and cannot tell the operator which have. |

## The slot that had no group

A giver and a taker are both taken back to before their move. The giver's mover reads the move from the taker, which has not been recovered yet. Before it records that, the taker is recovered, finds no trace of the move, and settles. The giver's second survey looked only at groups in doubt, so it gave the slot up. `TestASlotHasAGroupThoughItsTakerSettlesBeforeItsGiverHasRecordedTheMove` scripts that.

The giver could keep the slot, but a third group in doubt may have the same claim. So the slot goes where its last known move says, closed, once every group in doubt has the same record.

A random test then made eight moves and up to eight recoveries among three groups, and stalled the entry at which each came.

| run that failed | cause | fix |
|---|---|---|
| 70 | No group. The adoption left out a slot that the recovered giver was still copying. | Only a committed giving holds it up. |
| 88 | Two groups. A late `activate` met a third group's sealed copy, from a history that two recoveries had lost. | A settling group drops every copy of its own slots. |
| 1,025 | No group. An unsealed copy of a lost attempt hid the orphan. | Only a sealed copy counts. |
| 2,064 | Never settled. The adoption waited for the adopter's old move, whose taker waited for the adoption. | It no longer waits for that. |
| 399 | A late `open` left a taker busy for ever. That was known, and the test had not looked for it. | The next giver drops the abandoned copy. |
| 10,157 | No group. `reopen` left a slot to a group that was recovered just then. | It then looks for orphans too. |
| 13,828 | No group. A tie of epochs hid the orphan. | The group is compared too. |
| 10,287 | Two groups. A recovered giver took back slots that had long moved on, since what it learned had replaced its own record. | `State.Outrun`. |
| 20,205 | No group. The adoption waited for a giver whose move was outrun. | It does not. |
| 13,961 | Two groups. Several recoveries fell in one instant of the fake clock, so a later move got a lower epoch than a lost one. | A taker's activation outranks every move that it knows. I first let a millisecond pass in the test instead, which only hid the failure. A lost epoch that only a third group knows may still outrank a later one, if a clock lags. |

5,000 runs passed after the first three fixes, and I pushed that too early. After all of them 15,000 passed. Each larger batch had found something new, and the protocol has no model, so expect rarer orders to remain.

Two more changes came from reading: a settle names its recovery, so that a late one cannot end a later doubt, and `Moves.Merge` breaks a tie of epochs alike in both directions.
