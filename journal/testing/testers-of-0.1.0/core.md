# The core and the public API, at 23a0a9ec

No acknowledged write was lost, and no linearizable read was wrong. Ten other bugs repeated. None is on the list of known bugs.
The scripts share `app.go`, a counter on the public API, and `rig.py`, which runs it as separate processes. Every control passed. Causes come from reading; no fix was tried.

| # | what happens | takes | promises | runs |
|---|---|---|---|---|
| 1 | `PeekAfter` sees less than the peek whose index it was given | a restart, a lagging replica | 164 | 3 of 3 |
| 8 | `route.Client.Do` says "not applied" of a write that has run | a late retry | 27, 728 | 4 of 4 |
| 5 | One wrong clock puts `Command.Time` an hour ahead | one clock, adding a member | 730 | 3 of 3 |
| 2 | A timed write gets a false `ErrLevel` | a restart | 205, 731 | 3 of 3 |
| 3 | One stuck learner stops other refills, and the leader's compaction | one hung `Restore` | 213, 163 | 3 of 3 |
| 4 | A leader whose stream hangs never gives way | one hung `Snapshot`, an empty disk | 24 | 3 of 3 |
| 6 | A flood of 12 KB writes has small writes and reads refused | load | 738, 138 | 3 of 3 |
| 10 | A flood of large writes has other groups' requests refused | load | 738, 138 | 3 of 3 |
| 7 | Slow queries time out, after up to 10 s, and none is refused | load | 514, 206 | 3 of 3 |
| 9 | A dissolved group's replica and files stay | a kill while it is filled | 219 | 3 of 3 |

## 1. A peek's index is lower than what it saw

- **Seen:** with state on disk, a restarted host that has not yet heard a leader answered `Peek` with 100 and index 2. `PeekAfter(2)` on a lagging host gave 10. The same with `ConcurrentQueries`, and without `Sync`. The random runs met the low index 704 times. Without the restart the index is 102.
- **Cause:** a stale read may run while the files are ahead of the applied log (internal/replica/read.go:96), but reports the applied index (apply.go:218, query.go:88). By reading, the kit's `Position` is that index (kit/position.go:41).
- **Fix:** report the larger of the applied index and `kept.Index`.

## 8. `ErrNotApplied` for a write that has run

- **Seen:** a write with the caller's own id succeeded. After 4,200 other clients, its retry gave "(outcome unknown): not applied", which matches `ErrNotApplied` and not `ErrUnknown`. The package's rule then allows a fresh write, which pays twice. `Group.Do` says unknown.
- **Cause:** route/dispatch/call.go:338 counts only this call's attempts. `Do`'s comment admits that, but journal/design/exactly-once.md mended this very mistake in `Group.Do`.
- **Fix:** with the caller's id, match `ErrRefused` and `ErrUnknown`, as `OfOneAttempt` does.

## 5. The time is taken from an old membership

- **Seen:** a group was founded with one voter, and has three. The founder's clock is an hour ahead, which is harmless until a host is added while its client retries a timed write. Then `Command.Time` jumped by 3,600 s in 7 to 10 of 10 groups. Groups founded with three voters did not.
- **Cause:** `Voters` (time.go:84) believes the new replica's first snapshot, which lists one voter. By reading, a forced recovery leaves such a snapshot too.
- **Fix:** use a membership only once the replica has reached a read index; or have the leader check the time.

## 2. A false `ErrLevel`

- **Seen:** after a restart, even a drained one, 8 to 10 of 10 timed writes got "the group is at 1.1", though it had been raised to level 3. `Session.Do` gives up on that; by reading, so does `route.Client`. Compressed writes wait, and succeed. It needs a last snapshot from before the raise.
- **Cause:** time.go:82 judges by the level at the replica's own commit index.
- **Fix:** refuse only after a read index, as `dispatch` in propose.go does. That can mend 5 too.

## 3. One stream at a time, always to the same peer

- **Seen:** state on disk, level 3. A learner's `Restore` hangs. A sound host that was added next had nothing after 120 s. The leader's log had grown to 2,800 to 4,900 entries, and its followers' to about 31. At level 2 the host voted after 0.2 s.
- **Cause:** `NeedsStream` picks the first waiting peer every time (internal/raft/stream.go:18), and no snapshot is stored meanwhile (internal/replica/thin.go:100). Each new stream also overrides a due snapshot (snapshot.go:97).
- **Fix:** take turns among peers, store a snapshot when a second peer waits, and let a due snapshot go first.

## 4. Bug library-26 is back at level 3

- **Seen:** the leader's snapshot writer hangs. An emptied voter was still empty after 200 s, with three sound voters, and the leader called itself fit. At level 2, or if the writer fails, leadership moves and it heals in 30 s.
- **Cause:** `withholdsState` counts only stored snapshots (thin.go:50), and the follower's inquiries keep the stream alive (stream.go:114).
- **Fix:** count a stream whose chunk is overdue as withheld.

## 6 and 10. Small requests have no memory of their own

- **Seen (6):** beside 5,000 writers of 12 KB, over 90% of one client's small writes got `ErrBusy`, well past the first burst. In one further run, so did 70% of reads. With 20 KB writes, none did. A known issue has only a burst's refusals.
- **Seen (10):** beside 200 writers of 1 MB in 100 groups, over 70% of the small writes and reads of a group without any flood were refused. With the flood in one group, none was.
- **Cause:** `hasRoom` (internal/replica/admission.go:76) discounts only large writes, so middle ones fill the shared half. And each idle group may admit one write of any size, until the whole limit is used.
- **Fix:** reserve a share for each smaller class, and count the new request's size against a group's modest share.

## 7. Slow queries without writes

- **Seen:** 2,000 readers, 5 ms a query. From 12 s to 40 s there was no `ErrBusy`, 2,800 to 4,100 reads timed out, and the longest took 10 s, twice `RequestTimeout`. With one writer beside them none timed out. The first burst times out in both.
- **Cause:** a job takes every ready read (apply.go:114), and is cut short only if entries wait (read_turns.go:152), so no read ever counts as queued. The job's timeout starts afresh (apply.go:261).
- **Fix:** also cut a long job short when reads wait, and time each read from its arrival.

## 9. An empty replica asks nobody

- **Seen:** a new member is killed during its first snapshot, and the group is dissolved. After 60 s it still had its stale replica and the whole state's file, and `Vouch` returned an error. Random runs left 2 such replicas in 586 dissolves.
- **Cause:** it knows no member and no leader, so `checkMembership` (internal/raft/membership.go) sends nothing. By reading, `Remove` does the same, and a fleet asks for its own groups.
- **Fix:** store the inviter, and ask it.

## What held

| run | size | result |
|---|---|---|
| `torture.py`: six hosts, twelve groups of one to five voters, six kinds. Kills, freezes, cuts, reboots, old, empty and stray disks, anchors, lost files, failing machines, probation, one wrong clock, changes of members and levels, sleep | 21 runs, 505 rounds, 845,000 writes, 439,000 reads | Only find 1. Two early runs stopped at documented waits, for a vouching and for `AcceptOld`. The script's operator then learned both; those seeds were not run again. The checker catches peeks passed off as reads. |
| The sample service, five hosts, `ONCE` and `GET`, under kills, freezes, reboots and dropped packets | 2 runs, 121 rounds, 55,700 writes, 55,000 reads | Every write ran once, in order, and every round healed. |
| `pauses.py`: 18 single faults, on busy and sleeping groups | 7 minutes | No failure, and no call over 0.91 s. |
| 2,400 sleeping groups on four hosts | ten faults | All healed. |
| Blackouts of 20 hosts with two dead, after promotions and replaced disks | 37 | Served within 2 s. Groups under the documented exceptions were left out. |

All used flat files and no TLS. `torture.py` had election timeouts of 0.2 to 0.6 s, and the blackouts 0.5 s. A reboot was a kill and a deleted runtime folder, so no unsynced byte was lost.

## Leads that were not run

- By reading, find 3's growing log needs no fault: a group that waits its turn on a host being refilled is not compacted either.
- A recovery from files that are ahead of the log (`SkipToFiles`) keeps the log's older `Command.Time`.
- The `Sync` that announces a level can run beside a stream's writer.
- A host that reaches its leader, but no majority, cannot make timed writes.
- In the control of 6, one small write took 2.3 s, on shared cores.
- Mixtures with 0.0.6, and old disks in a fleet that has grown past 15 hosts.
