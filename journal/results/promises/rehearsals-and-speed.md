# The check after the work on the archive, the kit's runs, one admission and the shared flush

Someone who wrote none of that code ran these stages as it arrived on main, one at a time on four cores. The machine was shared, at a load average of 40 to 185. The same person wrote `rehearsed-payments`, and two small fixes that the stages ran.
The stages were chosen by what had changed, so this is no whole run. Each ran once at each commit, and none was run again to get a pass.

**No write was lost, no answer was wrong, and no stage had a finding or a doubt.**

| commit | seed | stages | answers |
|---|---|---|---|
| 7998b790 | 60217 | `payments`, which [had stalled in the rig](../../testing/check-of-the-second-format.md#after-the-last-fixes) | 113,000 |
| 25394a5a | 80119 | `rollout`, `earlier-v2` | 1,614,000 |
| 3c2d1cea | 80119 | `payments`, `wrong-payments`, `trial-payments`, `migrated-payments`, `switch-cuts`, `earlier-v1` | 423,000 |
| 8ebf8610 | 80119 | `burst`, `slow-machine-leader`, `all-slow` | 293,000 |
| 5126d5ec | 80120 | `payments`, `archived-payments`, `rehearsed-payments`, `switched-payments`, `blackouts-anchored-20` | 375,000 |
| 766cef26 | 80121 | `rollout` | 1,685,000 |
| 6a477aaf | 80122 | `switch-cuts`, `wrong-payments`, `earlier-v1`, `earlier-v2` | 224,000 |

`earlier-v1` and `earlier-v2` roll real hosts of 4e5f285d forward, back and forward again under faults, and commit.

**Two runs of others did break promises.** `earlier-dead-hosts` with 50 hosts [broke 9](../dead-hosts-and-anchors.md), a limit of time. At 3ea7d86e with seed 2, `payments` emptied a host while a split founded a group on it. That group waited for `host accept`, so the fleet did not heal by itself (24 and 76). No answer was wrong. It is [a known issue](../../../docs/reference/known-issues.md).

## After the last fix

The author of [fleet-121](../../bugs/fleet/fleet-121-a-leaver-passed-for-the-applications-learner.md) ran eight stages at bfd1100c, each once, with seeds 90331 to 90333. None of 2.8 million answers was wrong, and nothing was lost.
`rollout`, `payments`, `earlier-v1`, `earlier-v2`, `members-mixed`, `members-committed` and `replace-again` passed.

**`earlier-dead-hosts` failed, now with 25 hosts too:** group 2 seemed to complete no write for 3.086 s while the fleet went back. The record shows that it acknowledged pipelined writes at least every 0.4 s of that time, and the judge does not count those.
One of the two writers that it does count waited 4 s for a reply from the dead host 8, and the other spent a second dialling it. So the measure is wrong, as it was with 50 hosts. It is unchanged, and was not run again; a replacement needs a second reader.

## The simulator

| commit | seeds | failures |
|---|---|---|
| 648ecb60 | 10,000 from 271200000 | In 271202790, with partial cuts while the leader drains, a group completed no write for 617 ms, and the limit is 600. At 8ebf8610 the seed passes, which may only mean that it takes another course. |
| 8ebf8610 | 10,000 from 271210000 | In 271212425 a request was refused as overload after its group had healed. |

Neither is a failure of safety, and neither was traced.
