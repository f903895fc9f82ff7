# The Raft core's state and messages have true names

**Decision:** each type of message has a body that is packed and unpacked in one file, and small types with named transitions own the node's state.
**Holds:** yes. No byte on the wire and no rule changed.
**Code:** `internal/raft/body.go`; `ballot.go`, `read.go`, `write.go`, `handover.go`, `witness.go`.

## The problem
The dialects are frozen, so fixes took whatever field was free: in a heartbeat's reply `Commit` was a host id and `LogTerm` a count of bytes. The core, `replica` and the transport each had to know such meanings.
`raft.Node` had 98 fields, most of them in embedded structs that any method assigned to, several at a time.

## Messages
| option | verdict |
|---|---|
| `Send(to, body)` with an interface. | Not built. The body would escape to the heap, once for each message. |
| A generic function `Send[B](node, to, body)`. | Not built. It allocates nothing, but calls `Pack` through a dictionary, and callers that add a level or a term need the message anyway. |
| `Message` becomes a sum of bodies, and the dialects pack them. | Not built. Both dialects, the simulator and the outbox, which reuses its messages, rest on one flat struct. |
| **`Body{...}.Pack(node.Envelope(to))`, and `m.Body()`.** | Chosen. Nothing allocates. |

Two hosts of one build would agree on any layout, so the simulator's hashes and `TestEachBodyLiesWhereReleasedBuildsExpectIt` are what hold it to that of released builds.
`MsgAppend` keeps the raw fields. So does `Commit` in any message from a leader, where it means what it says. The simulator's observer still reads raw fields, which keeps it apart from the code that it checks.

## State
The policy's move ([its entry](leadership-package.md)) and the end of the rules on rehearsals left 87 fields. With twelve types that own their state, `Node` has 58, in 1,416 bytes where it had 1,424.
A type was made only where it could state an invariant or own a transition. `quietUntil`, the standing and the ticket stay plain fields: many rules set or read each, and a wrapper would only have renamed the assignments.

## Cost
`BenchmarkThousandGroups`: one second of 1,000 groups on three hosts, harness included. Instructions are from cachegrind with `GOGC=off`, as the difference between a long and a short run.

| | idle, M instructions | 10,000 writes a second, M instructions |
|---|---|---|
| before (d1de9cc0) | 128.1 | 775.1 |
| the policy moved | 132.3 | 782.8 |
| bodies and small types, and other work on `replica` and `machine` of the same hour | 134.8 | 798.9 |
| `isLater` without `cmp.Or`, so that it is inlined; one call less for each message | 132.0 | 784.9 |

Allocations are unchanged. The view is what remains, at about 480 instructions for each beat of a leader of three. `seatPeers` costs an idle group more, on every flush, and was left alone.

## What went wrong
- A test began its transfer with a private call, which the move deleted. The public `HandOver` seemed the same, and the test passed. But a requested transfer has terms, so it never reached the election that the test is about. Only running the planted bug showed that.
- A planted bug can apply and yet not compile, if only its new line uses a name that has changed. The test that each still applies cannot see that, so after a rename run all that touch the package.
