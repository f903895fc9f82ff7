# What the kit's checksum covers

**The problem.** The checksum was the sum of the rows that exist. An independent test rolled a build that credited too much for one amount. Its wrong message was a row for about 50 ms, so the canary passed its soak, and five runs of six made money. An overwritten value, an expired result, a stopped timer and a dropped event were forgotten in the same way.

| option | cost | why not |
|---|---|---|
| A second sum, of messages only | one addition a message | It mends the instance, and leaves the other four. |
| A running hash of every write | one multiplication a row | A handler that ranges over a Go map, or a build that writes a row twice, would differ without being wrong. |
| **The sum of the rows, taken into a running hash after each handler** | one comparison and one multiplication a handler | Chosen. The sum is kept anyway. |

Only the third was built, and its cost was not measured by itself. A message that runs within its own entry is never a row, so it is hashed as it is sent.

**The price.** A difference is now for ever. After `--no-compare` with a build that is meant to differ, replicas no longer come to agree as rows expire, and must be refilled.

**Result.** The same script now halts at the canary, at its second payment, and the accounts add up to 0.
