Decision: a pull keeps as many chunks on their way as the link holds, plus two. State on disk reaches a new replica as a stream, and any other replica as a stored snapshot.
It holds. The current figures are in docs/results/deep.md.
Code: internal/replica/{pull,stream,coroutine}.go, `Machine.Fill`, `socket.writePiece` in internal/transport, `filler` in kv/table.go; bench/deep.

# Groups of many gigabytes

A review of f88932a2 found that a snapshot went one MiB a round trip, that kv restored 60 MiB a CPU second, and that state on disk was copied into both stores on its way.
All figures here are single runs on a machine that eight others were loading, unless they say otherwise.

## The window

`bench/deep` with a round trip of 50 ms on a link of 125 MB/s. The link is a tun device, so the hosts' own TCP sees the delay. A proxy would have hidden the last three rows' limit.
Each row adds one change to the row above.

| | MB/s |
|---|---|
| f88932a2: one chunk at a time | 14.4 |
| the window grows while a chunk takes under 1.5 times the quickest, and otherwise shrinks (fc039ee4) | 38 |
| it grows while fewer than two chunks queue, by Little's law | 49.5 |
| it is set from each chunk's own time, and the bulk lane has no `TCP_NOTSENT_LOWAT` | 55.5, 57.1 |
| a blocked write of the bulk lane is tried again every 3 ms | 68.9 |

- **A fixed window of eight** was the review's sketch. It was not taken: on a link of 10 Mbit/s it puts 7 s of chunks ahead of one that a quorum waits for.
- **The first rule passed its test and was still wrong.** On the test's ideal lane it filled half the link. On real TCP the third chunk of a burst always looked slow, and the window stayed at two or three.
- **The second rule overshot** to six chunks on a narrow link, since it judged today's window by the time of a chunk from an earlier one. Each chunk now remembers the window that it was asked in.
- **Then the kernel was the limit.** `ss` showed `sndbuf_limited`. Linux's send buffer is 4 MiB at most by default, and it wakes a blocked writer only when a third is free. That gives 2.7 MiB a round trip.
  With `tcp_wmem` at 32 MiB, a link of 250 MB/s carried 136, before the last change. More connections would lift the limit without a setting, but an inquiry relies on one lane's order.
- The pulls from one peer share twelve chunks, since that peer's bulk lane drops what exceeds 16 MiB. A sender of f88932a2 keeps one waiting request for each replica, so beyond sixteen reads it drops some. The inquiry finds that out half a timeout later.

## Streams

| design | for | against |
|---|---|---|
| stream to every replica | never a copy | `Restore` may leave no state if it is cut short, and a stream is cut short by any change of leader. A lagging replica's state may be what a recovery has to start from |
| set the old files aside first | keeps them | they stay until an operator deletes them, for each catch-up |
| a replica with state stores the stream | no copy at the sender | the size is not known beforehand, so the check for room is lost |
| **only a replica without state takes a stream** | nothing can be lost, and every failure falls back to the old path | a lagging replica, or one that has lost only its files, still needs the room |

The follower fills a state machine of its own, closes it, and installs a thin snapshot. The replica then opens the files as after a restart, so no new rule says when files are believed.
A crash between the two leaves stamped files beside an empty store. That case existed already, and takes a stored snapshot.

`Snapshot` and `Restore` last for the whole transfer, but no job may wait for the network, or the simulator could not run it. So each is a coroutine that a job advances by one chunk.
`iter.Pull` is that already, but the runtime ends the process if a state machine yields from it on a locked thread. In 3,000 seeds the simulator completed 333 streams.

A stream takes the place of the replica's one capture, so applications still see one `Snapshot` at a time. That has a cost: a backup, a checksum or a migration's compaction of that leader waits for the stream, and two new replicas are served in turn.

## kv's restore

A snapshot is in key order, and each key was searched for and spliced into its page. Pages are now built once, and records are parsed in the reader's buffer.
`BenchmarkRestore`, one processor, two alternating runs, in MB/s:

| value bytes | 8 | 64 | 256 | 4,096 |
|---|---|---|---|---|
| before | 25, 23 | 74, 67 | 182, 185 | 1,546, 1,422 |
| after | 509, 621 | 1,292, 1,142 | 1,405, 1,572 | 2,997, 3,409 |

The two changes were not timed apart. With 4 KiB values the gain is only twofold: what is left is one allocation and one copy.

## A host of 5 GB

The review extrapolated that such a host does not safely fit 4 GiB and 8 GiB. With values of 4 KiB it did fit, and nothing had to change. `mainjob -run tight` now caps the memory too.
