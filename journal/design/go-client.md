# The Go client's cost for a request

**Decision:** the client writes a lone request itself, lets many gather, and reuses its calls.
**Holds:** yes.
**Code:** `kv/link.go`, `kv/waiters.go` and `spareCalls` in `kit/route/dispatch`.

## The problem
One client did 282,000 requests a second, and a door, which is such a client, cost a lone `SET` up to 26%. Nearly every request woke the connection's writer. And the client's heap is small, so it collected all the time:
on a busy machine, `GOGC=1000` took reads from 350,000 a second to 530,000.

## What was done
- Requests gather until they are an eighth of those that their host owes answers to, or for 0.5 ms. A lone one is written by its caller.
- The client, and a door's Unix socket to its own host, use `rawtcp`. A server arms no timer for a reply that the kernel takes at once.
- Calls from `Submit` are reused, and are found by tag in a ring, not a map.

Figures are from `bench/client` against five hosts with 32 groups on Pebble, and from redis-benchmark through a supervised door with one host. All ran on one idle 32-core machine, in turn, for about a second each.

| three runs | f88932a2 | now |
|---|---|---|
| `SET`, 4,096 in flight: thousands a second | 210, 266, 256 | 272, 281, 270 |
| the client's CPU for each, µs | 11.6, 11.8, 11.5 | 7.9, 7.4, 7.8 |
| `SET`, 16,384 in flight | 256, 275, 291 | 329, 358, 320 |
| `GET`, 4,096 in flight | 359, 376, 372 | 434, 478, 433 |
| door: single `SET`s on 50 connections, thousands a second | 30.8, 34.2, 29.8 | 31.0, 30.0, 31.5 |
| door: on one connection, a second | 1,470, 1,765, 1,644 | 1,510, 1,492, 1,564 |

Gathering and `rawtcp` alone took the client's CPU from 10.1 µs to 7.4 against the same hosts, and did not move the rate. Reuse and the ring took about another tenth, on a busy machine.
Before the Unix socket had `rawtcp`, and so the direct writes, the door's one connection did 1,133, 1,111 and 1,258.

**The aim of twice the rate is missed.** A quarter less CPU in the client moved nothing, and four times as many writes in flight gain only a fifth. So the five hosts, which share the client's machine, are as much the limit of writes as it is.
A fifth of their time goes to finding keys in the table, on each of five replicas. Reads reach 480,000 to 530,000 with `GOGC=800`, and the one goroutine that submits takes over 1 µs for each.

## What failed
*Leaving an idle route's watchdog set* (bdbce8b6), since setting a timer can wake a thread. Ringing costs more: a lone read took 69 to 79 µs of the client's CPU, against 58 to 62.
