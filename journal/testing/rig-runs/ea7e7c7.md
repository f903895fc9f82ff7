# The independent check at ea7e7c7

Of the 76 promises in [PROMISES.md](../../../test/promises/PROMISES.md), **13 are broken**, 44 held, and 19 were not exercised. ea7e7c7-seed-1.txt (`journal/testing/rig-runs/ea7e7c7-seed-1.txt` in commit ba9a1e0c) has the table:
3.1 million answers, 77 power losses of a host and 11 blackouts. Every finding was **reproduced** on real processes, with `make promises STAGES=STAGE`. Causes were only read.
Classes: (1) loses saved data, (2) wrong answer, (5) broken promise.

## Findings

### check-1 (1, 2). Retired hosts serve the old history when they return. New. Stage `recovery`; promises 62, 2, 3, 13, 15, 25
Three of five hosts are killed. The operator follows the runbook to its end: `group recover`, then `repair --dead`, which "retires the lost hosts, so that they can never return".
The three are started again together. Every peer that they reach refuses them, and they log "host 1 has been removed from the cluster". They elect a leader all the same,
answer reads from the old history, and **acknowledge writes that the real group never sees**: 95 tracked ones in the 4 s that one run watched. `afloat status` exited with 0 meanwhile.
- **Cause.** A host ignores that refusal (`internal/transport/handshake.go:136`). It learns of its retirement only from the directory, asking one source at a time with a long poll of 10 s (`fleet/refresh.go:118-133`).
  A fellow retired host holds that poll open, and the host serves meanwhile.
- **Likelihood.** It takes a forced recovery, and the return of a majority with its marks (or of four of five). Then all three must ask each other first: 3 returns of 32 in the stage, and 1 of 6 single ones.
- **Fix** (not tried). Stop for good as soon as a peer of the same cluster says that this host was removed: that came 70 ms after the start, well before any election. And ask all sources at once, with no long poll, before serving.
  Retired hosts that reach nobody else cannot know, so the runbook must not say "never".

### check-2 (1, 2). Two old disks of five lose saved writes. Documented. Stage `two-restored`; promises 14, 2, 3, 13, 15
Two hosts are cut off for 2.5 s. Two of the other three then reboot on older copies of their disks, and the third is cut off. The four elect a leader at once:
55 tracked writes are gone, and 75 keys have no order. It happened in each of three runs. The brief says that an old disk catches up before it votes.
- **Cause.** `internal/raft/quorum.go:78`: unproven voters count in a majority plus one, which outvotes one old disk, and not two.
- **Likelihood.** Low, but restoring one zone's volumes can give the two old disks, and a restore always reboots.
- **Fix.** Unproven voters count only if every voter agrees. With such a patch (core-1) the stage passes. Four of five then need a vouching after a blackout. Promise 30 and the rig allow for that, since it and 14 cannot both hold.

### check-3 (5). A host switches to a backend that differs, and reports one checksum for both. Documented. Stage `rot`; promise 7
One bit of a verified entry flips in the flat mirror, 100 MiB before the log's end. `storage migrate --to flat` succeeds, away from a sound Pebble, and `store verify` then finds the authority damaged. Two runs of two.
A flip in the log's tail, or in a `.moved` file, did block the switch.
- **Cause.** The switch uses remembered sums, and `backend/flat/reread.go` reads only what a start would. **Likelihood:** it needs rot between two scrubs.
- **Fix** (not tried). Read the mirror's whole log again when a switch is asked for.

### check-4 (5). A leader that cannot receive large packets stops its group's only writer. Known. Stage `large-packets`; promise 17
No write was done for all 10 s of the fault, against a limit of 2 s. With writers on every host the leader is replaced within 0.9 s. A wrong MTU is enough.
**Fix:** let one follower's failed path count. It should pass its writes through another follower, or have the leader hand over.

### check-5 (5). A host that is cut off only from its leader completes nothing. Known. Stage `cut-from-leader`; promise 56
None of its 100 writes got any reply in 4 s, nor did a read. **Fix:** relay through a voter that reaches both, which would mend check-4 too.

### check-6 (5). A leader on a slow link sets its group's pace. Known. Stage `slow-link`; promise 18
With 4 Mbit/s it stays, and 1 to 4% of the writes are done, though the other four could do all. One of two runs also paused for 2.8 s (promise 17).
**Fix:** a leader that has refused writes for some timeouts should try a handover, and back off if that did not help.

### check-7 (5). Overload of links that drop packets causes timeouts, elections and pauses. Known. Stages `overload`, `overload-1500`; promise 37
| packets | timed out or `UNKNOWN`, in two runs | elections | longest pause |
|---|---|---|---|
| 60,000 bytes | 173, 93 | 4, 0 | 13.9 s, 2.0 s |
| 1,500 bytes | 33, 92 | 0, 0 | 2.1 s, 1.7 s |

Idle connections are not counted. **It fails with ordinary packets too**, which had not been tried. Most of those timeouts hit small reads and writes, and not the flood. The cause was not traced.

### check-8 (5). Latency alone is refused as overload. Known. Stage `long-trips`; promise 39
With a round trip of 400 ms, 56% of 1,000 writes a second are refused, on links with no limit. At 100 and 200 ms none was. The API advises 100 ms at most, so this is the least of them.

## What held

- **The whole rollout,** forward, back, forward and commit, under every kind of fault: no wrong answer in 1.19 million, and no pause over 1.02 s with one or two replicas hit. Three more runs with the same seed had no finding either.
- **Power losses that drop unflushed direct writes,** which the earlier check's did not, also inside a switch. One wiped, restored or imported disk, put where its vote would lose writes.
- **Never checked before:** replace, repair and rebalance under faults at both levels; a stale take-up and its undoing; a needed recovery; a restore from backups; a superseded driver; rotten snapshots.
- **A leader with a starved processor,** a known failure in simulated time, did not fail with real processes. With 1 to 20% of a core and up to 8 MB/s, every judged write was done.

## That the rig can fail

It found all ten forgeries of a history, and lost writes in both unsafe set-ups. Seven bugs from `mutants/` were planted, and a stage failed on each: `read-without-quorum`, `level-on-a-majority` and `mark-not-checked` (`rollout`),
`read-before-apply` (`impaired`), `sessions-ignored` (`control-history`), `ambiguous-said-not-applied` (`way-back`) and `store-no-sync` (`outages`, where the fleet did not heal).
With seed 4, `members-committed`, `way-back` and `outages` passed. With seed 2 and the patch of check-2, `rollout` and `members-mixed` did.
Twice the whole machine stood still for 15 s, and the rig said so, and did not blame the system.

## Not exercised

Promises 16, 26, 34, 36, 38, 40, 46, 52 to 54, 57, 59, 67, 68, 70, 71 and 73 to 75: clocks, failed syncs, stock and Go clients, memory, TLS, strangers, foundings and the library's API.
Nor overload of disks or processors, bolt, or more than one cell. Few seeds were run, so use a new one each time, beside seed 1.
