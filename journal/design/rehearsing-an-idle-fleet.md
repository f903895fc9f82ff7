# Rehearsing an idle fleet

**The problem.** A commit [went on when nothing had been tried](../bugs/fleet/fleet-trust-b-2-an-unrehearsed-commit.md). To refuse instead would be safe, but commits are made at quiet times, and operators would learn to pass `--no-rehearsal` always.

| option | verdict |
|---|---|
| Fork the stored snapshot, and run the log after it | It is the true history. But a state on disk has no stored snapshot, so the kit could not use it, and a rollout's own snapshots leave no log after them. |
| Fork a group that is too large with an empty state | Rules that depend on the state would hardly run, and the report would assure falsely. Such a commit needs the flag. |
| **Run the last commands again on the present state** | Chosen. It works for every kind, and needs only the log that is kept for followers. |

A state machine must cope with any command in any state, and the control shows if it does not. Request ids are removed, and the kit changes its idempotency keys, or no rule would run.

A migration to another backend drops long logs, which would leave nothing after the plainest rollout. So it keeps 128 entries while a higher level is pending.

Replicas keep different parts of the log, so one host forks each group, and rules that are not deterministic go unnoticed.

A kind that no client has used is exempt. That is shown by whole logs whose commands, if any, all run no rule, since even a new group of the kit has an entry of its own. Such groups could as well have been founded at the new level, and a first try of the README's commands would otherwise end in a refusal.
