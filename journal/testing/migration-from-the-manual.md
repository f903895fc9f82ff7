# Cuts, a rollout and migrations, from the manual alone

A model that had read none of the source built a service in a module of its own at about db2bdc79e, from the README, the manual and `go doc`. It compiled at the first try.
It kept 500,000 units in 5,000 warehouses over 8 groups, with shipments as messages, reservations that a timer ends, and a feed with one consumer.

Three processes ran on loopback under `afloat supervise`. A fourth made about 1,000 commands a second, and took stock at a cut twice a second. Under that load the fleet went:

1. Forward to a build of level 2, back, forward again, and through the commit. One host got SIGKILL as the migration began. Each of the 5,000 keys was visited once, by a counter that the migration kept.
2. To a build whose type lacked the two fields that the migration had cleared. **All 8 replicas of the canary stopped** ("cannot hold what another has written"), since the zero fields were still stored.
   The other two hosts served on. The driver was still at `catching-up` when it was ended after 40 s, and status named the cause. `rollout back` mended it.
3. To level 3, whose migration moved each value to a new `Value` and deleted the old one, and then to a build without the old type. That worked.

All 192,743 commands were answered, and all 341 cuts added up. In the feed, the units shipped, arrived, reserved and expired equalled what the client had been told, and no event came twice.

| where | what was wrong | mended in |
|---|---|---|
| "later builds can drop the code for the old form" | It led to step 2. Nothing said that a cleared field must stay in the type, or how to be rid of one. | `docs/kit.md`, godoc of `NewMigration` |
| "Upgrades" | It had no commands. Only `afloat supervise --help` showed how the program gets its arguments. A script's commit needs `--yes`. | `docs/kit.md` |
| `v2 as one` and `level 3.1` in status | Nothing said that `v2` is Afloat's release, or which half of the level is the service's. | `docs/kit.md`, glossary |
| `0 commands` in status, under load | The rates take about five seconds to recover after a rollout. | `docs/kit.md` |

The error of step 2 named no field ("unknown field at map element index 0"), and has since been mended. Status also shows the build as `unknown+17d6445a`, and no page that was read says how to name it.
