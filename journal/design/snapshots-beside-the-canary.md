# Hosts take their snapshots beside the canary

**Decision.** Hosts take their snapshots from a rollout's start, in the order of their turns, a minority of each group at a time.
**Holds:** yes. The first host to finish also became the canary (fb7693fa), but [that chose the idlest](../bugs/fleet/speed-1-quiet-cells-outran-the-comparison.md), and was removed.
**Code:** `fleet/ahead.go`, `fleet/canary.go`.

## The problem

On [thirty machines](../results/where-the-time-goes.md) all waited 126 s for host 1, of which 93 were its snapshots. Going forward again, the first wave took 63 s of snapshots in its own turn.
A host began its snapshots when the wave before it did, which is too late if they take longer than a turn. The canary was replaced only if its mean sync since its start was over twice the median, and host 1 was merely the busiest.

## Options

| option | verdict |
|---|---|
| [A wave ahead](snapshots-ahead.md#a-whole-wave-ahead), as before | Snapshots of 93 s do not fit in a turn of 35 to 50. |
| All hosts at the start | The least waiting. But every voter of a group then writes its state at once, so no quorum is left alone. With `--limit 16` and 600 hosts, the last logs would have grown again for 20 minutes. |
| **A minority of each group at a time, and five times the limit ahead** | Chosen. With five voters and a turn t, nobody waits unless snapshots take over 2.5 t. A host also begins once the peer before it has its turn, so it is never later than before, and a slow host holds up no peer's snapshots for long. |
| Always the canary with the quickest syncs | Syncs say little about a host with more work, and the plan would differ from the run for no reason. |
| The first to finish its snapshots | Chosen at first. It measures the very work that all wait for, and costs nothing, since that wave's snapshots are due anyway. The second of grace keeps the plan's canary among equals. |

If the planned canary takes S and the quickest host Q, five zones took S + 6 t. They now take the greater of Q + 6 t and S + 5 t, so the change never loses.
With `--soak` neither applies, since a soak is far longer than any snapshot. A canary that has begun, has failed or is on probation stays.

## What each gains

See [the table](stragglers.md#each-change-alone).
