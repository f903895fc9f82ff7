# pauses-1: a snapshot never arrived over a narrow or shared link

**How it showed.** At 10 Mbit/s, a snapshot of 16 MiB had not arrived after 57 s, and 116 MiB had been sent. With another replica down, the group never wrote again. A repair failed in the same way.

**Cause.** A chunk that took over half an election timeout was asked for again, and sent again. The copies made the next chunk later still. After three timeouts the pull began again from nothing, behind those copies.

**Fix.** A late chunk is asked *after*, and not asked for. If the sender no longer has the request, it answers with an empty chunk. That takes the chunks' own lane, so it arrives first only if the chunk was lost.

A pull now ends only if its sender is gone, or has delivered no chunk of *any* snapshot to the shard for 60 timeouts, so pulls that share a link do not time each other out.
The sender is there while it leads, or, in a repair, while it repeats its offer. A sender that cannot read a chunk says so, and the pull ends at once.

**Test.** `TestASnapshotCrossesANarrowLinkInTheTimeThatItsBytesTake`: five of its six cases fail without the fix. With it each takes at most 0.3 s more than its bytes need, and no chunk is sent twice.
`TestARepairCrossesANarrowLinkInTheTimeThatItsBytesTake` sent 96 MiB for 6 without it. `TestWritesGoOnOnceASnapshotHasHadTimeToCrossANarrowLink` uses the real transport.

**Cost.** No new type of message: Pull and Chunk use two fields that were zero. A sender of ea7e7c7 takes the question for a request, and so still repeats chunks.
A leader that is heard, but whose chunks are all lost, holds one of the shard's places for pulls for 60 timeouts in place of three. One failed read at the sender now costs the chunks that were already pulled.
