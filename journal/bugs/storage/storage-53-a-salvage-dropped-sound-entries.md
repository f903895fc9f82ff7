# storage-53: a salvage dropped entries that could be read

**Who found it.** It was what [the design](../../design/salvage.md) had left, listed under storage-36.

**How it showed.** One lost page cost 59 of 64 groups their newest entries. A group that was writing a snapshot lost its entries behind any damage, and was not named. bolt had no salvage.

| cause | fix |
|---|---|
| In flat only the frame's checksum covered the groups' numbers. | Large batches are written in parts with their own checksums, as cuts that every build replays as nothing (`backend/flat/parts.go`). A salvage keeps the parts on both sides of the damage. |
| Pebble's commit has its number at its end. | The sound chunks in front of the damage count as following the commit before, up to their last whole entry. |
| A snapshot file that no state names may be that of a recovered history, whose state was lost. | One whose last chunk is full was still being written, so nothing named it. Beside any other the entries are still dropped, and now named. |
| bolt | Its own walker passes over damaged pages and values (`backend/bolt/salvage.go`). |

To believe flat's unchecked group numbers between two sound entries was rejected: a few wrong bits could give a group another's entry, with the right index and term.
To put a snapshot's incarnation into its file's number was rejected too. The numbers need their 32 random bits at each start, and 64 do not hold both.

**The tests.** `salvage_last_batch_test.go`. Two of them were expected failures, and are unchanged.

**The cost.** In flat, about 13 bytes for each part of 1 KiB or more, and one more CRC-32C over a divided batch.

**What is left.** The entries beside a finished snapshot (`TestASalvageKeepsTheEntriesOfAGroupThatWasWritingASnapshot`); the back of a damaged batch in Pebble; batches that an earlier build wrote; all below a damaged branch of bolt.
A finished snapshot whose size is a multiple of 1 MiB passes for an unfinished one. That matters only if it began a recovered history in the very batch that is lost, with the old one's term and index.
