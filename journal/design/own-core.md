# Our own core, and a shard that never blocks

## The problem
The failures that Afloat exists for are a saturated disk, a damaged or restored replica, and an old peer. From reading
etcd-io/raft 3.7 and its issues we knew that it reads the log inside `Step`, panics the process on one damaged replica, lets a
wiped voter vote, and has no notion of what a peer can read.

## Options
1. **Wrap etcd-io/raft.** Standings change the quorum rule itself, and levels change what a leader may send to each peer. Both
   would have needed a second state machine beside the library's, guessing at its progress tracker. Not built.
2. **Our own step function.** Chosen. Speed was not the reason. The price is proof, which is why the simulator
   ([simulator.md](../testing/simulator.md)), the models in `spec/` and the mixed group with etcd's core in `interop/` exist.

## Decisions inside it
- **The commit index is not stored.** It would be the one field that two backends may rightly disagree on, and every
  comparison would need an exception for it. A restart learns it from the first heartbeat.
- **The state record repeats the log's shape** (first index of each term, and the membership and level entries). A start reads
  no entries, and a backend need not understand them.
- **Replies are made after the sync, not queued before it.** A follower has one number, "matched and synced", and says it when it
  grows. Ten appends in one sync cost one reply. A receipt counts only if no entry was replaced since it was issued.
- **A commit is not broadcast.** Followers hear of it with the next append or heartbeat, so an unbatched write costs 8 messages at
  five replicas rather than 12 or more. Follower reads do not wait for that, since the read's answer carries the commit index. The
  commit of the protocol's own entries is announced at once.
- **A lost append is found with an empty append**, never by sending the entries again: on a slow disk, silence usually means "not synced yet".
- **One mechanism for drain, a stalled disk and a running copy.** Every reply carries the host's fitness, and a leader whose host
  is leaving hands over to a strictly fitter one. With every disk slow nobody is fitter, so leadership does not circulate.
- **Snapshots are pulled**, a chunk at a time. That is flow control and resumption in one, so both dialects resume; v2 adds compression.
- **No quiescence.** Heartbeats are always sent, and dialect v2 makes a repeated round cost a few bytes ([dialect-v2.md](dialect-v2.md)).

## The shard
`internal/replica` has no goroutine of its own. Disk reads, snapshot work and the state machine leave as jobs. Production gives
each shard one loop and one apply worker, and replaces the worker if a state machine holds it up; the simulator gives it a seeded queue.

## Wrong guesses
- A follower's forwarded write was sent again after an election timeout, and only the newest attempt's answer was taken. With 8 MiB
  commands under the race detector a write took 1.1 to 1.3 s, so no answer was ever taken and each resend added load. An answer
  now names the proposal, not the attempt.
