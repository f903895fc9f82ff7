# Checks that changed when `rebalance` began to go by load

| test | change | reason |
|---|---|---|
| `TestRebalanceMovesAScatteredFleetIntoCellsAndFillsANewCell` | Its first demand, "0 groups change" of a new fleet, now comes before the traffic starts. Under traffic it demands that no replica would be copied. | The traffic is uneven, and the plan rightly moved three leaders, to take the busiest host from 206 requests a second to 174. |

That a second run under traffic moves nothing is held by `TestAnOperatorFindsAHotHostAndSpreadsItsLoadForGood`.
