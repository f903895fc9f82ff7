# Finds of the tester of the speed changes (model-labelled), at 7ee3c45d6
The scripts run from test/scripts/bugs/speed2/ (they source ../record2/lib.sh).

## 1. The quietest host becomes the canary, so a faulty build passes (WRONG ANSWERS, plain use, new in fb7693fa)
Promises 134, 180 (and 773 in effect). 15 hosts, five cells, default flags. Host 1, the plan's canary, is in the busy cell (57 MB, INCRBY every 5 ms all the time).
`withReadyCanary` (fleet/canary.go) replaces it by the first host to finish its snapshots. That is by construction the host with the least writes.
That canary passes after 2 s without one command, and sets `proven`. The quiet cells then run through all their waves within 1 s (`mayOverlap`), before host 1 is first compared.
When the rollout halts, 13 of 15 hosts run the faulty build, and 12 are admitted. 48 and 54 of 60 INCRBY answers are then wrong (10+10+10 = 27), and `rollout back` fails, leaving four groups in dispute and 8 hosts on the faulty build.
This is not the known "command that has not run": it ran 200 times a second on the canary that the plan showed.
Control: CONTROL=1 (`--soak 1ms`, which keeps the plan's canary) halts at host 1, no answer is wrong, and `back` succeeds.

## 3. Quiet cells outrun the first comparison that means anything (WRONG ANSWERS that `back` cannot undo, plain use, new in fb7693fa)
Promises 134, 180, 773. A second cause, which stays if 1 is fixed by keeping the plan's canary. The plan's canary is in a quiet cell, and INCRBY runs all the time in the cell of host 13, which is in wave 2.
The canary passes with no command, and `proven` lets waves overlap. A busy host is always the slowest (snapshots, copy), so the four quiet cells finish waves 2 to 4 in a second, before host 13 is compared.
At the halt 13 of 15 hosts run the faulty build. 51 of 60 answers are wrong, `back` exits with 1, and four groups are in dispute.
Control: CONTROL=1 (waves in step) halts after wave 2 with one replica a group on the build; no answer was wrong in that run, and `back` succeeds.
A fix for both: let only a comparison that covered commands (`m.entries` beyond no-ops) allow overlap, unless the whole fleet is idle; and choose the canary only among hosts about as busy as the planned one.

## 2. A switch back accepts a damaged flat LOG after an early reading (one disk fault, new in 9cda0ed5)
Promises 7, 233. One byte of a live entry in host 2's flat log (before flat's last checkpoint) goes bad 7 s before that host's turn in `rollout back`. Pebble is sound.
`intend` (internal/store/switch.go) keeps the early reading, and flat's `Reread` skips all before its checkpoint. The host logs "switched backends authority=flat" with a matching checksum, and then "damage found ... entry 10 of group 2 cannot be read". `back` exits with 0. 2 runs of 2.
docs/internals/store.md admits the window only for shared snapshots, where no sound copy is given up. Here a sound authority is given up for a damaged one, and the window is up to 15 minutes. No data was lost: the replica was repaired.
Control: CONTROL=1 (the same byte, before the command) is refused with "its backends differ".
Fix: let the early reading count only for shared snapshots, and `doubt()` the entries again at the switch.
Find 3 needs neither data nor a migration: with VALUES=1 and `--to-backend flat`, the second in which host 13's difference is confirmed lets the other cells reach wave 4 (10 hosts on the build, 24 wrong answers, `back` fails). So a first look that differs should also stop new turns.

Finds 1 and 3 each showed in 2 runs of 2, and find 2 in 3 of 3. With the real 0.1.0 program as the controller, scripts 1 and 3 both pass, so both are regressions. They need cells in which the faulty command does not run for those seconds, and which get it later.

## Lead (no script; the same with the 0.1.0 controller)
If a host's machine dies during its own restart in `rollout back --limit 1`, the command halts with "did not come up", and leaves 13 sound hosts on the new build (promise 102?). It was the first host after the canary. I did not rerun while it was still dead.
