# driver-35: a rollout went on past a host that had crashed on the new release

**Found by** an independent test of upgrades, on real processes.

**How it showed.** The canary crashed during the soak, and its supervisor put the old release back. Status was healthy and said nothing. The driver rolled every other host, put the canary on the new release again, and exited with 0.

**The cause.** A host's start, and its supervisor's word that a release had failed, were read only during that host's own turn. A supervisor that revived a host on the same release told nobody.

**The fix** (`fleet/crashes.go`, `internal/cli/supervise`).

- A driver keeps the start in which it has left each host, or found it done. Any look that shows another start of that store and build, or the supervisor's word that the program failed, halts `forward` and `restart`. It asks all such hosts before each wave and after the last, and waits for the silent ones; and before a host's turn, at most once a second.
- The supervisor names a release that has crashed in the variable that already named one that failed its trial. So hosts of earlier builds report it too, and no new option was needed. Status shows it.
- Between runs that word blocks `forward` and `commit`. A driver that halts for a host says so in its claim, so that "mend it and run it again" still works for a host that has fallen back. That host goes first, alone.

**The tests.** `fleet/crashes_test.go`, and `TestAHostThatIsRevivedIsToldOfItsCrashUntilItAsksForARestart`. They failed without the fix. The finder's script passes.

**The cost.** A reboot or a kill of a host that is done now halts a rollout, and a rerun goes on. A driver asks more hosts for reports. No format: the claim's `working` has one more value.

**Tried and dropped.** To record crashes in the directory needs a field that replicas of earlier builds would drop. To make a crash a problem in status would leave a fleet unhealthy after a canary was safely taken back.
To count `SIGKILL` as a crash between runs would block a commit after every `kill -9`.

**What is left.** While no driver runs, nobody sees a kill for lack of memory, nor a revival by other tooling or by a supervisor of an earlier build.
