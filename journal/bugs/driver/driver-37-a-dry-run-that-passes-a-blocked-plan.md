# driver-37: the dry run of a blocked plan succeeded

**Found by** an independent test of upgrades, for `rollout commit --yes --dry-run`. The others were found by reading every command for the same mistake.

**How it showed.** The plan had a `blocked:` line, and the command exited with 0. So did `forward`, `back`, `restart`, `repair` and `rebalance`, with or without `--yes`.

**The cause.** The exit status went by the flags, and not by the plan. Some refusals were also in no plan: another live driver; a silent host, or one that cannot restart itself, when a commit is finished; a commit's bad restart command.
And the plan waited 1 s for a host where the run waits 5 s, so it could be blocked where the run was not.

**The fix.** Every dry run returns `Blocked()` of its plan, and the plans have those blockers. A client remembers a claim that it has seen lapse, so a run does not wait out the lease again after its plan.
A commit finds a host that cannot restart itself before it drains it, and takes the `--restart-command` that its refusal asks for.

**The tests.** `TestEveryPlanIsBlockedWhileAnotherDriverLives`, and the dry runs in `TestForwardBackForwardAndCommitFailNoWrite` and `TestARolloutIsPausedAndWatchedFromAnotherShell`. The finder's script passes.

**The cost.** A script that printed a blocked plan under `set -e` now stops there.

**Left as it is.** A `back` that would pass over some hosts is not refused, so its dry run succeeds and names them.
