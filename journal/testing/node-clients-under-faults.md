# ioredis and node-redis under faults

Ten real hosts in two cells, and 32 callers of each library with its default options. Each caller sent `INCR`, `INCR` and `GET` of a fresh key, without waiting between them, so the right answer is 1, 2, 2.
Hosts 1, 7, 2 and 1 got the fault in turn. One run each, on three shared cores.

| the fault | ioredis | node-redis |
|---|---|---|
| killed, and started 3 s later | Of 19,949, 17 counted twice, and one `GET` ran first. The longest took 0.2 s. | Of 8,274, 7 got `ECONNRESET`. The longest took 3.8 s. |
| frozen for 3 s | All 9,312 were right. | Of 9,705, 2 got `ERR not run` behind their first command. |
| its Raft port drops everything for 6 s | All 23,609 were right, within 2.3 s. | All 27,723 were right, within 2.2 s. |
| its client port does | All 13,463 were right, within 7 s. | All 6,280 were right, within 7.2 s. |

No caller hung, and no write that was acknowledged was missing.

- **The double counts** are [resends without an id](../limits/impossible-resend-without-an-id.md), of what was under way at the kill.
- **The `GET` that ran first** was traced by watching `flushQueue`, in two more such cases. Each time the two `INCR`s had been written to the dead socket, and that very `GET` was in the offline queue, which is sent again first.
  It is [the case of the stalled client](../limits/impossible-stock-clients.md), which a kill can bring about without a stall.
- **Neither client has a timeout for a host that is silent,** so their callers wait as long as it is.

**"Failed to refresh slots cache"** once failed a test, as an `error` event. With its default options ioredis emits that only while it connects, at its start or after all its connections have closed, if no host that it was given answers `CLUSTER SLOTS` within 1 s.
Freezing that host for 2.5 s gave it twice. The client then tried again by itself, and all 6,654 answers were right. A host's own waits in that command end after 600 ms. So a busy machine is the likely cause, though the run that failed was not kept.
