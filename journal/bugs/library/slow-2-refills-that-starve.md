# slow-2: one stuck end of a stream starved every other refill

**Found by** a tester of the core (`core/3` and `core/4`).

**How it showed.** With state on disk at protocol level 3, a learner's `Restore` hung. A sound host that was added next had nothing after 120 s, and the leader's log grew without end. If the leader's `Snapshot` hung instead, an emptied voter was still empty after 200 s.

**The cause.** Streams had none of the rules that stored snapshots have. The one stream always went to the first waiting peer, each new stream went ahead of a due snapshot, and only a stored snapshot could count as withheld.

**The fix.**
- The peer whose last stream is the oldest goes next.
- If a peer has not asked for five timeouts while another waits, the leader stores a snapshot, where it has room. To end the stream would not do: two peers that each pause for that long would cut each other short for ever.
- For one timeout after a stream, a due snapshot goes first. Without that limit, a busy group's snapshots would starve the streams.
- A stream whose capture stands still counts as withheld, so its leader hands over after 30 timeouts.

**The cost.** While one peer is stuck and another waits, the leader's store holds a copy of the state, as at level 2.

**The tests.** `TestAReplicaThatIsStuckInItsStreamHoldsUpNoOther`, `TestALeaderCompactsItsLogThoughNoPeerTakesItsStreams` and `TestALeaderWhoseStreamHangsHandsOver`.
