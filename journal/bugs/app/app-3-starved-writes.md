# app-3: in a bulk load, some of a client's writes never returned

**How it showed.** With 30,000 writes under way to one healthy group, some 13,000 were overtaken by later ones for as long as the load lasted.

**The cause.** A group remembers 16,384 writes of one client, and refused the rest with `TOOOLD`. Each took a new number at the end of the line, where it was again too far ahead.

**The fix** (`kv/hold.go`). The client sends at most 8,192 numbers beyond its oldest call, and holds later writes in order. So a write that keeps its number is overtaken by 8,192 others at most, whatever delays it.

**The tests.** `TestNoWriteStarvesBehindItsOwnClientsLaterOnes` fails without the fix, and passes with it. `TestWritesBeyondTheWindowWaitInOrderForTheOldest` has the rule.

**The cost.** One client completes at most 8,192 writes to one group in a round trip, and a request that is slow holds up those that are so far behind it; not measured. No format changes.

**Attack.** The load that [app-2](app-2-first-write-and-a-silent-host.md) describes went far beyond the window. No write was left waiting, or ran twice.
