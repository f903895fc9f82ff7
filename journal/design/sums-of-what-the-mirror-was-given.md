# Sums of what the mirror was given

**Decision.** Each batch's note is followed by a sum of the mirror's records, and one of its entries that `VERIFIED` does not cover. Whoever opens the mirror holds it to them.
**Holds:** yes.
**Code:** `internal/store/given.go`.

**Problem.** A backend may answer a read-back from memory and store something else. If the authority was lost before the next pass, the way back took that entry up ([storage-31](../bugs/storage/storage-31-a-switch-to-a-garbled-entry.md)).
Five rounds of rules ranked the backends by age, and believed the older one. The note is written, and synced, for each batch anyway.

| option, all argued but the last | why not |
|---|---|
| One sum of the whole log | A cut or a snapshot needs the hashes of what it drops, and a start those of everything. |
| One sum from where `VERIFIED` ends | That file is replaced beside the writer, so a crash leaves a note and a file that disagree. Its format is frozen. |
| A ring of each batch's hashes behind the note | It has no limit on groups, but dirties a second page for each sync, on the main path. |
| The length of each group's tail in the note, without a limit | 20,000 active groups would be about 100 KB for each batch. |
| **The same for at most 200 groups** | Kept. It fits the note's page, and needs no other file to agree. |

A tail is only some end of a log with a known sum. So nothing depends on it being complete, and a missing one is never a mismatch. A catching-up batch, a switch, a note of f88932a2 and the 201st group all leave entries without a sum.
Those need `VERIFIED`, or a backend that has no memory to answer from (`ReadsFromFiles`, and no `Flusher`). To refuse them in flat too would have closed the way back of every dense host, against a lie that flat cannot tell.
That is a fact about the backend, and no longer its place in a list. Pebble as the way back now goes back without its authority after a kill, which it could not before.

The sums add xxHash64s. An exclusive or of CRCs would let the same wrong bit in two entries cancel.
A mismatch at a start is not recorded as one: the mirror only counts as incomplete, and is compared with the authority.
