# service-72: a group with eight clients forgot one

**Found by** an independent test of clients, on real processes.

**How it showed.** Seven clients made 10,000 `ONCE` writes each with `done` 0, as in the manual's example. An eighth client's retry then got `TOOOLD` in place of its reply, though a group promises to remember 4,096.

**The cause.** Beyond 65,536 records in all, the session table evicted whole sessions. Its 8 MiB of results went the same way, the longest silent client's first.

**The fix.** Each session's last 16 records are reserved, with results of up to 64 bytes, which every single write of kv has. The limit of 65,536 is for the other records.
That changes which requests are refused, so it begins at a level: `Kind.ReserveLevel`, which for kv is 4. The table's bytes are as they were.

| option | verdict |
|---|---|
| Trim the largest session first, as the report proposed. | Clients that have exited leave their last window of records. Some thousands of them would cut a busy door down to 16, and its writes would end unknown at the next election. Not built. |
| A new protocol level. | It would mend every kind at once, but no fleet of the old release could have it, and every application's committed fleet would need another commit. Not built. |
| **Shares on top of the limit, from an application level.** | Chosen. The 65,536 are still all there for busy clients. |

**The tests.** `TestAGroupRemembersAClientThoughSevenOthersNeverSayDone`, `internal/machine/reserve_test.go`, and `TestAFleetThatTheLastReleaseCommittedIsRaisedUnderLoad` with real hosts of 93481c62.

**The cost.** A table can have twice as many records. A fleet at level 3 needs one more `rollout commit`, after which 93481c62 cannot serve it.

**What is left.** Levels 1 to 3, and kinds that set no `ReserveLevel`, keep the old rule.
[app-2](../../../kv/client_limits_known_test.go) stays: there 4,200 other clients write while one write is at a silent host. No bounded table can answer that retry, and the client says so.
