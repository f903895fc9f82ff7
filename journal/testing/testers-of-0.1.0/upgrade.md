# Rollouts: finds at 23a0a9ec

No run lost an acknowledged write. Find 1 stops sound groups in plain use, while status says healthy. Finds 2, 3, 4 and 9 let a faulty build's answers or state reach clients.

Every script needs `lib.sh`, and every control passed. The faulty build is the one of `make demo`: the scripts build it, or take it from `FAULTY`. Scripts 3 and 9 need `OLD_BIN`.

## 1. Restarts put trusted hosts on probation, until groups stop
Promises 9, 42, 76, 280 and 417. 8 of 8, once with five replicas.

After a finished rollout, run `back --hosts 1` and `forward --hosts 1`. Every host is on v2, and status suggests the commit. Each other host now goes on probation at its next restart.
Restart a copyset one host at a time: `safe-to-stop` allows each. Its groups then answer nothing, with all hosts up, while status exits with 0 and has only a notice. A plain `forward` or `back` mends it.
It also happens with no rollback (`HOW=joined`), to a copyset that joined after the rollout. `rollout restart` leaves hosts on probation in the same way, and halts at the last.

Cause: `--hosts` leaves the stage at going-forward (fleet/rollout.go:170). Any `back` marks every passed host `Withdrawn` (fleet/probation.go:115), and a joined host has no record, so :75 begins a probation. Neither `unreliable` (fleet/survey.go:268) nor status's problems look at probation.

Fix: record the end whenever all hosts are at the goal. Withdraw a pass only from a host that really leaves the build. Make a group without a trusted voter a problem, and have `spare` keep one.

## 2. A cut-off host becomes the canary, and passes with no comparison
Promises 134, 768 and 769. 4 of 4.

One host of five has lost its Raft links when `forward` starts, with default flags. The plan is not blocked, and makes that host the canary. It prints `comparing` and `done`, and probation ends.
The rollout halts at the next host. When the links return, the faulty build leads: `INCRBY 10`, three times, answers 27.

Cause: ailing hosts go first, `compareAndHalt` drops every group whose replica is excused (fleet/rollout_probation.go:100), and zero entries pass at once (:81). By reading, any ailing replica is skipped so.

Fix: keep each uncompared replica on probation, and choose a healthy canary.

## 3. `back` skips its comparison in silence, and keeps the faulty state
Promises 3, 135 and 773. 5 of 5 onto 0.0.6, and 3 of 3 onto this version's v1.

The canary's `DEL` keeps keys, and it has taken snapshots. Its machine boots while `back` waits for it. `back` compares nothing, and says "Every host is back" with status 0. Status is healthy, and 16 to 20 of 20 deleted keys are read again.
Both other replicas never left the old build. A restart without a reboot showed it too, in one run. The canary must still be catching up, or it is usually compared. A known issue is the like for a supervisor's fallback.

Cause: fleet/refill.go:124 leaves out every replica that is unproven, leaderless or ailing at that moment. By reading, one failed comparison also cancels the rest (:132).

Fix: wait for such a replica, or quarantine it whenever two old replicas can refill it. Otherwise name it, and exit with 1.

## 4. A build that was caught serves again, with no probation
Promises 134 and 180. 4 of 4 and 3 of 3. The rollout has halted with `replicas differ`. Then either of these gives wrong answers, under a healthy status:

- The canary is down during `back`, and returns with a new disk. Its supervisor starts the faulty build, which is refilled and leads.
- `back` succeeds, and the old release crashes once within two minutes (`HOW=crash`). The supervisor falls back to the faulty build.

Cause: no probation begins at the stages going-back and went-back (fleet/probation.go:75-76), though that file says that one survives a lost disk. The supervisor keeps the build that it has left as its fallback (internal/cli/supervise/supervise.go:126). A known issue has other triggers.

Fix: at those stages, put every build but the host's starting one on probation. Keep no fallback after a rollback.

## 5. Without a writable temporary folder, the commit goes on unrehearsed
Promises 420 and 780. 3 of 3.

The fleet is busy, its groups are small, and the next level panics. `commit --yes` prints "Nothing was rehearsed", and commits. Most writes then fail, with no way back. With a folder, it refuses.
By reading, this is every pod of deploy/kubernetes/hosts.yaml, which has a read-only root, no volume for /tmp and no `TMPDIR`. A known issue lists other reasons.

Cause: rehearsal/pass.go:97 treats any failure to start forks as lasting and harmless. Fix: count it as trouble, and give the pods an `emptyDir`.

## 6. Status calls the way back open, and `back` fails
Promises 106 and 760. 3 of 3 each.

- A rollout has halted for a drained host. Status says `open`, and `back` restarts no host. With no halted wave on record, it rightly says `narrowed`. Cause: `inHand` (fleet/way_back.go:198) excuses every group of the recorded wave, though no controller runs, and whichever host is at fault. Fix: excuse only that wave's own hosts.
- A group is in dispute (`HOW=dispute`). Status says `open` and advises `back`, which has just failed and fails again. Fix: add disputes to the hindrances.

## 7. `rollout pause` does not stop `grow`
Promises 108, 506 and 791. 4 of 4.

`pause` says "No driver is at work now", and `grow` makes about 60 more moves, which cannot be undone. Status says that nothing is under way, and rollouts and restarts run beside it. No answer was wrong.

Cause: move/growth.go:87 holds the claim only while it adds groups. Fix: hold it for the moves, and check for a pause before each.

## 8. A resumed rollout ends an operator's drain
Promises 200 and 798. 3 of 3.

During a pause, a host of the last wave is drained, and `safe-to-stop` allows stopping it. The resumed rollout undrains it in silence, and restarts its peer.

Cause: fleet/rollout.go:260 undrains the whole recorded wave, even if that had finished. Fix: let a controller end only a drain that a controller began.

## 9. A second attempt from 0.0.6 has no probation
Promises 768 and 769. 3 of 3.

A faulty build passes on an idle fleet, which returns by `forward --to-release v1`. In the next attempt the canary leads during its `--soak`, and answers wrongly. By reading, an offline rollback has the same effect.

Cause: the record of the pass names only the build (fleet/probation.go:75), and 0.0.6 leaves it alone. Fix: tie it to one rollout.

## Small things, without scripts

| what | seen |
|---|---|
| The last old replica is not compared before its restart. It replayed a rare faulty command on the new build, agreed, and `forward` exited with 0. | once |
| After a dispute and a successful `back`, status still said that states differ, and advised emptying a host. No answer was wrong. | twice; a direct try did not repeat it |
| After a halted rollout has been given a new goal and interrupted, the plain `forward` that status advises is refused: "may be newer". | twice |
| Without certificates, a host that joined on 0.0.6 after the rollout had not followed in 30 s, so `host replace` failed. | once |

## What held

| what | result |
|---|---|
| 15 random runs of 6 to 35 hosts: `forward`, `back`, `commit`, `restart`, `rebalance`, `repair`, `grow`, and added and removed hosts. They had 0.0.6's programs and supervisors, restart commands, three backends and a faulty build. Controllers were killed, frozen, paused and doubled. Hosts were killed, frozen, cut off, rebooted, emptied and left dead, and whole fleets rebooted. | About 1,400 commands. A checker of counters found no wrong answer in about 1.5 million. Two fleets stood still together for 12 s, apparently on the shared disk. Later runs kept their stores on tmpfs, and none cut power. |
| The way back to 0.0.6 after a new disk, a joined host, `group add` and changed addresses | worked |
| The old program deleted or not executable, a comment in the cluster file, a store of format 2 | status said `narrowed` or `blocked` |
| `grow` beside a rollout, a rollback and `host remove` | 83,353 right answers |

## Leads, by reading only

- An old peer that dies amid the repeated checksums changes `diverged` to `disputed`. That counts as `incomparable` (`compare` in fleet/comparison.go), which passes probation.
- `forward --hosts SPARE` passes with nothing compared, and repair then gives that host replicas.
- Without supervisors, a host that returns on a build that was rolled back can get replicas from repair.
- An interrupted soak of the canary is not repeated if only the backend changes.
- Not run: switches (read, and nothing found), TLS, the kit and full disks.
