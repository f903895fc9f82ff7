# storage-90: a salvage drops a sound, short entry that shares a part with a damaged one

**Open.** It breaks promise 121, and loses acknowledged writes only where a group has no other copy.

**Who found it.** The rig's stage `lost-sectors`, with seed 1401, once its clients wrote on (1770ab2c). A checker who wrote none of the code traced it.

**How it showed.** One sector was zeroed, inside a value of 4 KiB of group 1. On flat the export also ended groups 2 and 3 there, and lacked 8 of 45 writes. On Pebble it ended group 2, and lacked 4 of 119.
By the record, 8 and 4 are just the numbers of sought writes that those groups took from then on, and each of the groups had a short write under way beside the large one.
The export and the start both named every such group, and the export exited with status 1. The bytes stayed in `set-aside/`, the host caught up from its peers, and no client lost a write.

**The cause.** A salvage keeps or drops a part of a batch as a whole, and a part ends only once it has 1 KiB (`partBytes`, in `parts.go` of both backends). So short updates share their part with the large one behind them, and go with it, however far from them the sector lies. Their logs then end at that hole.
In flat the entry's own checksum still holds, but only the part's covers its group's number. `backend/internal/salvage` is never shown the entry.

The stage is right that the sector held no byte of those groups. docs/storage.md calls them touched, since it counts by parts, so the product does what that page says. The stage is unchanged, and fails whenever its large write has such a neighbour.

**The test.** `TestASalvageKeepsAShortEntryInFrontOfADamagedOne` is expected to fail, on both backends. With the short entry behind the large one, or in another batch, it keeps everything. The rig's damaged logs were not examined, so the order in their batches is inferred.

**The cure, which is not made.** With `partBytes = 1` in both backends that test passes, and the readers need no change. `TestASalvageNamesEveryGroupThatItLeavesOut` then keeps 33, 36 and 35 groups, where it expects 27, 32 and 33.
That costs about 13 bytes and a checksum for each update of a shared batch. Its speed was not measured, and no test of the formats was run with it. In flat, an update without entries would still share the next one's part (`mayEndPart`).
To end a part only before a large update would be cheaper, but short neighbours would still go with each other. That was not tried.
