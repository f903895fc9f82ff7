# Trust after its redesign, at 7b2c091f

Nine finds. Each still showed in one more run at 117282f1, which has f708e658, c48254d6 and f528693e. Every control passed, at 7b2c091f.
No run lost an acknowledged write with a sound build. Causes come from reading, and no fix was tried.

The scripts need `lib.sh`, jq and redis-cli, and 46 ports from `BASE_PORT`. They build the faulty program of `make demo` and a renamed sound one, or take them from `FAULTY` and `NEXT`. 7 and 8 need the programs of 0.0.6 in `OLD_BIN`.
"By reading" below means that I did not run it on 0.1.0.

## Outages and regressions

### 9. After a trial of the way back, a faulty canary stops its groups (plain use, no fault)
Promises 9, 135, 764, 772, 773. 5 of 5, once with five replicas.

`forward`, `back --hosts 2`, `forward`, all sound. Before the commit a faulty build follows. Its canary becomes the reference against all sound hosts, even four of them.
**7 of 20 writes are done, with all hosts up.** `back` exits with 1, and took over a minute in some runs. The same follows `back --hosts 1,2,3` (`HOW=all`), but not a whole `back`.
If the canary had taken a snapshot, the group was still down 15 s after `back` (one run by hand). At 117282f1 it served again, rightly, but status still said that its states differ (one run).

- Cause: `following` in fleet/probation.go clears `Returned` only from went-back to going-forward, so it survives into a rollout with other ends. No replica is original in a second uncommitted rollout (lineage.go). So one touched host makes `judge` take the unpassed canary as the witness.
- Fix: clear `Returned` when the rollout's start changes, or when the replica has matched. A replica that has never passed should not stop trusted ones that agree.
- 0.1.0: by reading, yes. It is a relative of record2/6.

### 5. New hosts on a later build never get replicas (sound build, regression)
Promise 417. 4 of 4, once with a fleet of 0.1.0 and joiners of today's build.

Three hosts join a fleet of three. Every `rebalance` is refused: "group 7 would have fewer than two voters that may lead ... settle first where replicas differ". Nothing differs, status is healthy, and the hosts do not report `on_probation`.

- Cause: `checkTrustedAfterMoves` refuses the whole plan, and `beOwnCanary` admits no host without replicas. `probationAdvice` takes its first branch for such a host.
- Fix: move first what is allowed, and wait for the admission.
- 0.1.0: no. Joiners of 0.1.0 in a fleet of another build were balanced.

### 7. With certificates, the second host from 0.0.6 stays on probation (sound build, regression)
Promises 417, 767. 4 of 4, by hand and by `rollout restart`, which exits with 1. Status was still unhealthy after 60 s. `rollout forward` works.

- Cause: once host 1 is upgraded, `refuse` in `needsNoMatch` no longer holds. But a leader of 0.0.6 still refuses to start a checksum for a host, so its groups never match. They matched once that leader had been restarted.
- Fix: exempt by the leader, or move the leadership.
- 0.1.0: no (run with `GOAL`).

### 8. A controller of 0.0.6 strands its hosts (small)
4 of 4. Its `rollout forward` puts two of three hosts on probation, and fails to drain the third. docs/internals/comparing.md says that such hosts proceed "as if by hand". The upgrade guide does say to use the new command.

- Cause: `triesOut` holds for that controller's rollout, so the hosts wait for an order that never comes.
- 0.1.0: yes (run with `GOAL`).

## Wrong answers

Finds 1 to 4 share a cause: **nothing remembers that a build has differed.** One fix would be to record that in the directory or the note, and let only an operator or a controller admit such a build.
Unlike K25, the difference had been seen in each of them. By reading, 0.1.0 is worse in 1, 2, 3 and 6, since it has no probation outside rollouts (K32), and has 4 as well (like upgrade/4).

### 4. A supervisor falls back to the caught build, which admits itself (one crash)
Promises 134, 772. 5 of 5. `forward` catches a build whose `DEL` keeps keys. The operator rolls forward to a fix, or to the old release. The former canary crashes once, soon after.
**19 of 40 deleted keys are read again, and status is healthy.** No `DEL` ran during its two seconds.

- Cause: the supervisor keeps the caught build as its fallback, and `triesOut` is false at went-forward.

### 1. The remedy that `rollout restart` prints admits the caught build (plain use)
Promises 134, 764. 5 of 7; both misses came before the script waited longer than 12 s. The message says "run `afloat group refill`". After that, **19 of 40 deleted keys are read again, and status is healthy.**

- Cause: `beOwnCanary` looks only at replicas that are quarantined now, and counts its two seconds from the host's start.

### 3. A host that is its own canary compares until it is lucky (plain use)
Promises 134, 769. 3 of 3. Clients set and delete one lock, so the faulty state is wrong about half of the time. Status says "could not be compared", but the host tries again until a first checksum agrees.
**`rollout restart` exits with 0 with the faulty build on every host, and 40 of 40 deleted keys are read again.** `rollout forward` halts on the same traffic.

- Cause: `notBefore` in fleet/matching.go only delays the next try, and one agreeing checksum ends `compare`.

### 2. A freeze of the last sound host admits the caught build for good (two faults)
Promises 134, 180. 4 of 4. `rollout restart` has caught the replaced file. Host 2 crashes, and so restarts on it. Host 3 is frozen for ten seconds, and returns. **39 to 42 of 60 answers are wrong.**

- Cause: `leavesNoChoice` ignores findings and quarantined replicas, and its admission outlasts the trusted host's absence. The quiet groups then match, and are led by that build.

### 6. `grow` admits an untried build as "a last resort", with all hosts up
Promises 134, 769. 3 of 3. Three hosts join on a faulty build, and `grow` founds a group on just those. Replicas that they get later need no match: **60 of 60 answers are wrong, and status is healthy.**
`grow` itself then fails, apparently because the demo's faulty state machine cannot take slots; with sound builds it succeeds. Without `grow` the build is never admitted.

- Cause: the new group has no trusted voter, and a new host's only peers are the other new hosts, so `leavesNoChoice` holds. Founding does not ask `checkTrustedAfterMoves`.

## Without a script
- `commit --yes` is refused on an idle fleet that was restored from a backup, since its logs have no command (once). Issue 89 may intend that, but promises 422 and 744 read otherwise.
- A spare that was started on another build is not admitted, yet reports no probation and is ready.

## What held, mostly once each
- 97 random steps on sound builds, among 0.1.0 and two of today's: whole, partial and killed rollouts and rollbacks, restarts, commits, new disks, kills and reboots of all hosts. A host was frozen after each. A checker of counters found no wrong answer. The longest pause was 3.5 s, in a reboot of all hosts.
- 38 such steps with a faulty build gave no wrong answer, and led to find 9.
- 0.1.0 and 0.0.6 forward, back and to the commit, with and without certificates, and 0.1.0's controller on these hosts.
- A whole fleet started on another build, also with a dead host. Fleets of one replica.
- `commit --yes` on idle fleets: used, unused, of 300 groups, and with a dead spare.
- The fix for groups that a level had stopped, also after a reboot of all hosts.

## Leads without time
- A new host's two seconds as its own canary have passed before it gets replicas, so it may pass having run no command. In four tries under load it was caught.
- `Heir` outlives a rollback that was killed after bequeathing, while the new build goes on applying.
- Not tried: the kit and its held migrations, cut links, full disks, large states, and vouching after a reboot on another build.
