# service-113: the successors of a killed ioredis were refused for 20 s

**Found by** an independent attack on [service-73](service-73-a-break-counts-twice.md), whose fix caused it.

**How it showed.** After a busy worker was stopped, 20 of 20 unrelated jobs on its machine got `UNKNOWN`. A worker that repeated one counter among its own writes crashed again and again. On real processes neither now gets an error.

**The causes.** A notice of too many writes stood for any write. And a named write was refused wherever on a new connection it came.

**The fix** uses two facts of `readyHandler` in ioredis 6.2.0: it sends again all that it has no reply to, up to the end, and ahead of anything new.

1. A notice always names the latest writes. If there were more, a new connection's first writes wait to see whether one of those follows (`kv/internal/front/probation.go`).
2. A connection on which a write has run carries no resend. The cluster client is different: it waits 100 ms and asks for the slots first, while new commands go ahead. So this is not assumed on a machine that has asked for the slots.
   Nor is it after a refusal on the lost connection, since a refused write is not named, and can lead the resend.

| other options, not built | verdict |
|---|---|
| Name only the writes that were not answered. | At a reset Node drops replies that its machine has acknowledged, and a kill often is a reset. |
| Use a notice up at its first refusal. | A bystander with one `INCR` would let a resend of eight run. |
| Name all writes. | A busy worker has 300,000 in 15 s. |

An independent attack on the first version found two regressions, which are mended. Writes with `ONCE` that led a resend counted as "another write". And a server whose requests come regardless of replies never passed the wait, since it had full packets or 1,024 commands waiting.
An attack on the second found two resends that ran whole. One was led by writes over 15 s old, which were forgotten without a trace; those now cause the wait too. The other had few but large values; the wait now counts bytes. And sixteen named writes in a row are refused in any case.
One large value begins the wait again, so a restarted server that often sends one waits 4 s, and is then refused. To set the wait back by only a tick served it, and was undone: a second reader showed that a resend whose large values come in bursts then counted twice.

**The tests.** `kv/successor_test.go`.

**The cost.** For 20 s after a worker ends amid its writes, new connections from its machine wait 0.5 s at their first write.
Two resends that were refused are now missed. Both have more unread replies than a notice names: one stalls between two commands before it reaches a named write, and the other comes from a cluster client over 0.5 s behind a new write.

**What is left,** each with an expected failure. A successor that begins with one of those writes has the bytes of a resend. And a resend that trickles in opens its slots by its pauses, as before.
