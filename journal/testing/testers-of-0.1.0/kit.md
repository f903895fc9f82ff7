# The kit with correct handlers: Afloat 0.1.0 (23a0a9ec)

Six faults, none of them in the known issues. The kit's own storage held under power cuts, full disks and damage.
The scripts share `ledger.go` and `ledger.sh`, and run unchanged hosts as separate processes. Every control passed.

## 1. A retry that is called within `KeepIDs` can pay twice

`KeepIDs` is 120 s. A deposit of 500 is made. After 110 s it is repeated under the same id, by a client that is cut off from the hosts for 48 s. That one call of `Do` waits, succeeds, and **the account has 1,000.**

- **Promise:** 860 and 857. kit.md says "Call again with the same id, within `KeepIDs` of the first call". A known issue is about a retry that is called later.
- **Repeated:** 4 of 4. **Control:** the client is not cut off, and the account has 500.
- **Cause:** an id is kept for `KeepIDs` plus 30 s (kit/command.go:192). But a call makes new attempts, each with a new deadline, for half of `KeepIDs` (lines 147 and 159). So an attempt can come at one and a half times `KeepIDs`.
- **When (read):** the retry begins in the second half of `KeepIDs`, and waits until 30 s past its end. The id's generation must also have expired, which in a busy group can take longer.
- **Fix:** keep ids for `KeepIDs` plus the longest call plus 30 s. Or end a call's attempts after a shorter time, and keep ids that much longer.

## 2. After a split, a new consumer gets a key's events in the wrong order

No fault is needed. Busy accounts are split off to a new group. Its feed fills up, while the quieter old group still has their earlier events.
A new consumer then got **about 4,500 of 16,155 events after a later event of the same account,** with no error. Its copy of about 2,000 of 5,000 balances ended on an old value.

- **Promise:** 868, and the godoc: "Each key's events are in order too, even if the key has moved".
- **Repeated:** 4 of 4, once with the default of 64 MiB. **Control:** the new group has dropped no events.
- **Cause:** the record that makes a consumer wait for the giver lies at the taker's event number of the move. `unread` returns only the records from the cursor on (kit/internal/state/feed.go:230). A new consumer's cursor starts at the oldest kept event, which is past that record. By reading, `Feed.Skip` does the same to an old consumer.
- **Fix:** also return the records from before the cursor, the highest for each group. They cost nothing once they are met.

## 3. A host that wakes undoes `Feed.Seek`, and the consumer misses events

A cut is taken while a consumer runs. The leader freezes while the consumer stores its cursor, and the consumer stores it through the next leader. The consumer is stopped, moved back with `Seek`, and reloaded from the cut. Then the frozen host wakes.
**The copy ends with 110 cents, and the account has 160.** There is no `ErrFellBehind`.

- **Promise:** 471, 144 and 13. `Seek` is for a consumer that is "new, behind the cut or ahead of it".
- **Repeated:** 5 of 5. The script times the freeze. **Control:** no freeze.
- **Cause:** `cursor.advance` (kit/feed.go:162) writes without a request id, since a cursor "never moves back". `Seek` does move it back, so the copy in the frozen host's socket moves it forward again (kit/internal/state/feed.go:179).
- **When:** the consumer must have passed the cut. One that is stopped before the cut is taken is safe (read).
- **Fix:** give each cursor a number that `Seek` and `Drop` raise. `unread` returns it, and an advance with an older one does nothing.

## 4. Once a feed is full, a new consumer of a busy service cannot start

No fault is needed, and every feed fills up in the end. **18 to 20 of 20 new consumers got `ErrFellBehind` at once, and nearly all got it again straight after `Skip`,** which is the manual's remedy. That was so at 100, 1,000 and 5,000 events a second on three groups. At 20 a second, 18 failed, and at one a second none.

- **Promise:** 870 and 871. The internals allow this only for a first start that was interrupted.
- **Repeated:** 9 of 9 from 20 events a second on, once with the default of 64 MiB. **Control:** the feed is not full.
- **Cause:** `Skip` (kit/feed.go:262), which `enrol` also calls, stores the oldest event that it has just read of. In a full feed the next event drops that one, before `Follow` has read it (line 210).
- **Fix:** let `Skip` store "whatever is oldest", which holds until the consumer's first advance in that group. Until then, `Seek` with a cut should be a way round (read).

## 5. Moved keys depend on their first group for ever

Group 1 has given half of its slots to group 3, and hosts have since been restarted in turn. Then group 1 alone loses its quorum.
A payment from group 2 to group 3 had not arrived after 30 s, and a new client could not read group 3's keys. An older client read them throughout. Nothing was answered wrongly.

- **Promise:** 865, "A group that is down delays only the messages that are addressed to it", and 876.
- **Repeated:** 3 of 3. **Control:** one payment and one read between the restarts and the fault.
- **Cause:** each process starts with the founding map, and learns of a move only when the slot's earlier group refuses it (kit/internal/courier/courier.go:81, kit/client.go:76).
- **Fix:** ask the other groups for their moves when one stays silent, or keep the moves in the directory.

## 6. An open cut changes across a forced recovery

A cut shows 100 cents. Its group is recovered from a replica that was down for the cut, which loses no command. After 50 more deposits, and once a second cut is open, **the first cut shows 150,** with no error.

- **Promise:** 872, "that cut's values or `ErrCutLost`".
- **Repeated:** 4 of 4. If the second cut was closed first, the scan rightly failed, in 3 of 3. **Control:** the survivor was up for the cut.
- **Cause:** the group has forgotten the first cut, so its next capture serves all numbers since the last one that it knows (kit/internal/state/cut.go:127).
- **Fix:** mark the recovery in the head (snapshot.go:54), and let no capture serve a cut that began before it.

## Smaller, without a script

Straight after `group recover`, `group reopen --all` once passed over the group that was recovered last, and exited with 0. That was 1 of 7 times. A second run reopened it.

## What held

A service of my own ran with `KeepIDs` of a minute, while slots moved all the time. Its checker had an exact model of every key, and repeated ids for up to 58 s.
It also checked the order and count of messages, timers, every event, positions, trial balances, and the replicas' checksums.
Seven runs had 1.25 million commands, 270,000 repeats, 2,879 moves and 531 cuts, and no wrong answer.

| tried | how often |
|---|---|
| Power cuts on ext4 and XFS loop devices, by shutting the file system down without a flush; one run had the state on its own volume | 28 of all hosts, 13 of one |
| The volume vanishing under a running host | 8 of all hosts, 3 of one |
| A full volume for the state. Hosts stopped, and came back whole. | 6 of all hosts, 4 of one |
| No file descriptors left | 10 |
| Files of one host's database changed, zeroed, shortened or deleted | 36 |
| The state deleted on one or two hosts; replicas moved | 6; 8 |
| Forced recovery of every group amid moves, from a survivor that had every answered command | 7 |
| Five replicas: partitions, one-way cuts, and freezes of up to 45 s | 46 |
| `CacheBytes` from 1 byte to the default, changed at restarts; a migration amid faults and moves | 1 run; 5 runs |

As a check of the power cuts, a build whose database skips its sync lost state at once.

## Leads, only read

- A late advance after `Feed.Drop` brings the cursor back, so a later consumer of that name is not new. A late `Retain` undoes a later one.
- A `Seek` that was given up can land after the next one. The reloaded copy would then count events twice.
- After a lossy recovery of a giver, a move back to it can make two groups' feeds wait for each other, so a new or lagging consumer would hang.
- A new group's first capture waits for as many releases as there have ever been cuts (cut.go, `cuts`). It pins a Pebble snapshot for up to a day.
- A passing read error on every host's volume at once would set every database aside.
- Not tried: wrong clocks, TLS, read-only replicas, and forced recoveries that lose commands amid moves.
