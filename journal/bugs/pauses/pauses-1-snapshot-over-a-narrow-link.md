# pauses-1: a snapshot never arrived over a narrow or shared link

**How it showed.** At 10 Mbit/s, a snapshot of 16 MiB had not arrived after 57 s, and 116 MiB had been sent. With another replica down, the group never wrote again. A repair failed in the same way.

**Cause.** A chunk that took over half an election timeout was asked for again, and sent again. The copies made the next chunk later still. After three timeouts the pull began again from nothing, behind those copies.

**Fix.** A late chunk is asked *after*, and not asked for. If the sender no longer has the request, it answers with an empty chunk. That takes the chunks' own lane, so it arrives first only if the chunk was lost.

A pull now ends only if its sender is gone, or has delivered no chunk of *any* snapshot to the host for 60 timeouts, so pulls that share a link do not time each other out.
The sender is there if it has led within three timeouts, or, in a repair, repeated its offer. A sender whose reads fail six times in a row says so, and the pull ends at once.

**Test.** `TestASnapshotCrossesANarrowLinkInTheTimeThatItsBytesTake`: five of its six cases fail without the fix. With it each takes at most 0.3 s more than its bytes need, and no chunk is sent twice.
`TestARepairCrossesANarrowLinkInTheTimeThatItsBytesTake` sent 96 MiB for 6 without it. `TestWritesGoOnOnceASnapshotHasHadTimeToCrossANarrowLink` uses the real transport.

**Cost.** No new type of message: Pull and Chunk use two fields that were zero. A sender of ea7e7c7 takes the question for a request, and so still repeats chunks.
A leader that is heard, but whose chunks are all lost, holds one of the shard's places for pulls for 60 timeouts in place of three.

**Attack.** Someone else found three more ways in which a pull ended again and again, and so never arrived. All are mended as above.
- Chunks were counted for each shard, though all shards share the lane. Twenty shards had not got their 60 MiB after 137 s, and now take 70 s where the link needs 68
  (`TestSnapshotsOfManyShardsCrossANarrowLinkTogether`, a long test on the real transport; its guard is `TestAPullWaitsWhileItsSenderDeliversToAnotherShard`).
- If a chunk had taken three timeouts, one moment without a leader ended the pull (`TestAPullOutlastsAMomentWithoutItsLeader`).
- One failed read at the sender ended it, which at ea7e7c7 it did not (`TestAPullOutlastsReadsThatFailNowAndThenAtItsSender`).

Lost chunks, questions and answers did no harm. A new leader whose snapshot differs still has the pull begin again.
Real hosts on a link of 10 Mbit/s, with one of three killed, wrote again after 18 s, having sent 22 MB for 20. With a host of ea7e7c7 at either end they had not after two minutes, just as with one at both: the fix needs both ends.
