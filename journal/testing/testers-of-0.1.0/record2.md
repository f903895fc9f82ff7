# The clients' record with TLS, damage, faulty builds and expiring ids, at be779b72 (0.1.0)

Seven finds, all with a faulty build. Finds 6, 7b, 1 and 5 need no fault of a host.
TLS, damage and expiring ids alone gave no lost write and no wrong answer. VERDICTS.md has the promises.

The hosts are unchanged. The faulty build is that of `make demo` (`-tags afloat_faulty`), which the scripts build, or take from `FAULTY`.
They need `lib.sh`, jq and redis-cli, and use 46 ports from `BASE_PORT`. Every control passed. Causes come from reading, and no fix was tried.
`--keep-log 16MiB` only makes snapshots come sooner.

## 6. From a fleet's third rollout on, a faulty canary stops all of its groups (plain use)
Promises 9, 135, 764, 772, 773. 6a: 5 of 5, one of them on three hosts. 6b: 2 of 2.

Five hosts have had two sound rollouts, each committed. The third build is faulty, and its canary never leaves probation. The controller reports
"hosts 2, 3, 4, 5 computed another state than host 1 ... so the group answers nothing". **0 of 20 writes are done, with all hosts up** (6a).
If the canary has taken a snapshot, `rollout back` says "Every host is back" and exits with 0, but keeps the faulty state. The groups were still down 30 s later, and status asks for `group refill` (6b).
With one earlier rollout, the canary is quarantined and no write fails. By reading, state on disk, as in the kit, always ends like 6b.

- Cause: fleet/probation.go:80 sets `touched` when the store's record names another build, as it does after every upgrade but a host's first. Neither a commit nor a new rollout clears it, unless the last was rolled back (:112).
  So every old host reports `Returned` (checksum.go:286), none is original, and `judge` in reference.go makes the canary the reference. A restart of the hosts between rollouts would hide it.
- Fix: tie `touched` and the record to one rollout, and clear them when that is closed or replaced.

## 7. A comparison that is "incomparable" passes probation
Promises 3, 134, 769, 771. The verdict is meant for kinds whose snapshots vary, but kv sets `EqualSnapshots`.

- **7a, one ordinary fault.** Default flags, three hosts, one group of 100 MB. A host of the old build is killed during the canary's comparison. The canary differed in every checksum, but gets `done`.
  It leads, **19 of 20 deleted keys are read again, and status is healthy.** 3 of 3. The window was about a second, and grows with the state. This was a lead of `found/upgrade`.
  A build whose results differ too was caught (one run), but 0.0.6 keeps no results.
  Cause: the repeats change from `diverged` to `disputed`, and neither reaches three quarters (fleet/comparison.go:140).
- **7b, no fault.** The canary has passed while idle. The second host has part of its state from the old build, so there are three states. It passes, and **the last sound replica is restarted on the faulty build.**
  Only then does the rollout halt, with the two wrong hosts as its reference. A deleted key is read again. 3 of 3. If the two new hosts agree, it halts in time.
  Cause: `count` in reference.go ends in `incomparable`, and `settle` halts only from `disputed` on. The window lasts until the patrol compares the group.
- Fix: for a kind with `EqualSnapshots` or `Checksum`, end probation only on `agreed`. Count repeats by whether the subject differs from the old build.

## 1. A canary's wrong replies survive, and retries get them (plain use)
Promises 25, 134, 135, 773, 903. 7 of 7 over four triggers. A first draft that filled the log with `afloat bench` missed it, probably since that sends later increments.

The canary's build stores right sums and computes wrong replies, and never leaves probation. While the rollout is paused, 20 `ONCE ... INCRBY 100` are rightly answered 100.
After `rollout forward` to a fixed build (`HOW=fixed`), **all 20 retries are answered 0,** under a healthy status. The same follows `rollout back` if the canary was restarted once (the default),
if an old host was (`HOW=peer`), or after a supervisor's fallback (`HOW=fallback`).

- Cause: the session table is in the snapshot, but is never hashed. Its only guard is the trail of results, which a restore empties (internal/machine/snapshot.go:121), and which is cut to what all replicas share (`sharedTrails`, fleet/reference.go:188). No trail counts as agreement (:219).
- Fix: refill every replica that leaves a build without having passed. Or store the running sum of results in the snapshot.

## 3. A spare passes uncompared, and automatic repair makes it lead
Promises 134, 769, 174 in its intent. 4 of 4. This was a lead of `found/upgrade`.

`rollout forward --hosts SPARE` ends the spare's probation with nothing compared. A host dies, the spare gets its replicas, and **`INCRBY 10`, three times, answers 27.**
That is so even after the rollout has caught the build at the canary (`CAUGHT=1`).

- Cause: `compareAndHalt` (fleet/rollout_probation.go) succeeds with no group, and the pass covers all later replicas. fleet/healer_plan.go:44 asks only for the host's probation.
- Fix: keep a host on probation until some holder of that build has passed. Withdraw all passes of a build that has diverged.

## 2. A canary on an old disk has no probation, if its peers are silent at its start
Promises 134, 768, 769. 3 of 3.

The rollout has halted with `replicas differ`. The canary's volume is put back from before the rollout, and it boots while its peers are silent for 3 s.
The caught build catches up and leads. **21 of 60 answers are wrong, and status is healthy.** Unlike `upgrade/4`, no `back` has begun.

- Cause: `beginProbation` trusts the cached directory, which has no rollout. When the real one arrives, fleet/probation.go:107 begins a probation only for a host that started with no directory at all.
- Fix: judge again at each new directory, and withhold until one has been confirmed after a start.

## 4. One wrong bit in `notes/probation` makes the old build serve the faulty state
Promises 3, 134, 773, 702. 4 of 6; the two misses came before the script made host 1 lead, and it is 3 of 3 since.

The canary is on probation, and crashes. Its supervisor falls back. With the bit flipped, **6 to 18 of 20 deleted keys are read again, and status is healthy.**

- Cause: a damaged note "counts as none" (internal/store/note.go:117), and fleet/probation.go:71 ignores every error. By reading, one failed read does the same, and the note `disputed` is lost in the same way.
- Fix: tell damage from absence, and treat an unreadable record as a build that has not passed.

## 5. A rollout to a fixed build blames that build, and is stuck (plain use)
Promises 772, 104. 2 of 2.

The rollout has halted for one group. The canary goes on applying, so its other replicas go wrong too. The manual's remedy, `forward` to a fixed build, halts with
"host 1 (the fixed build) computed another state". A rerun says "host 3 cannot be spared". No answer was wrong.

- Cause: only `back` quarantines all replicas of a build that has diverged (fleet/refill.go:147). The fixed build inherits them, is recorded as the one that diverged, and so waits for `group refill` (internal/replica/diverged.go:192).
- Fix: as in 1.

## What held

The harness is that of `found/record`, with `ground.go` added. harness/runs.txt has the plans.

| runs | what | result |
|---|---|---|
| t1, d2, l3 | TLS and a password. Certificates lasted 12 to 20 s and were renewed 137 times, amid faults, rollouts, splits and SIGHUPs. One host's expired twice, and all once. | No wrong answer. Renewals alone gave no error. One expired host cost 1 s, and the fleet healed by itself. |
| d1, d2, l3, l4, p1 | 476 damaged files: bits, zeroes, noise, misplaced and lost writes, cuts and deletions. Flat, Pebble, mirrors and the kit; running and stopped hosts; snapshots on all hosts but one. | No loss and no wrong answer. |
| f1, l3 | 23 rollouts of a faulty build and back, beside splits, backups, changes of members, freezes, damage and blackouts | No wrong answer. |
| those, but p1 | 935,000 answers, and 98,000 answered ids sent again. 731 more had been forgotten. | The same reply or `TOOOLD`. None ran twice. |
| e1 | The payments with `KeepIDs` of a minute. Ids were sent again at 45 to 59 s, amid one wrong clock, splits, blackouts and damage. | Always the first answer. |
| by hand | 12 stops of a TLS proxy or host, or ends of a client's certificate, under pipelines | No unanswered command was applied. |
| by hand | The old certificates of 60 hosts on four cores end at one instant, after a renewal | A pause of 0.7 s, and no failure or election. |
| by hand, once each | A canary that is salvaged, on an old disk from its probation, or rolled back with `--allow-stale`, and then on the old build | No wrong answer. |

Alarms that I put down to the harness:
- l1 and l2 were cut off. In l1 my earlier damage made a rollout's restart salvage a host, which then awaited acceptance. In l2 status rightly reported a mirror that I had damaged.
- In l4 `store verify` failed on a store that the run had damaged.
- In f1 one write after a restore ended with a broken connection. It was probably one that the proxy had closed after an error, as documented. I did not rerun it.

## Leads without time

- By reading, a second rollout with no commit between has no original replica either (lineage.go needs `Rollout == nil`). Old replicas that once took a snapshot from the canary could then give find 6.
- A library that resends a `ONCE` write can get `TOOOLD` on what its caller takes for a first attempt. The manual's remedy would then pay twice. It needs 4,096 other clients in between.
- `afloat certs` renames the key and the certificate one after the other. A rollout that looked in between was refused once. A kill there would leave a folder that no host starts from, until a rerun.
- A canary that holds only the directory, or only groups of two, passes like the spare of find 3.
- Not tried: faulty builds of the kit, bolt, real bad sectors, TLS with the kit, a change of authority, and passwords that rotate.
