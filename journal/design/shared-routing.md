# One routing engine for kv and the kit

Decision: kv's client logic became the generic package `kit/route/dispatch`, and the kit's own retry loop was deleted.
It holds.
The code is in `kit/route/dispatch`. `kv/routing.go` and `kit/route/protocol.go` say what each protocol's answers mean.

## The problem

There were two clients. kv's numbered its writes, sent scouts, and left a silent host in a tenth of a second. The kit's had no request ids, so it served only state machines that recognise a
repeated write. It gave a frozen host a full second for each request, and a host's own replica five.

## Options

| option | why, or why not |
|---|---|
| kv on the kit's loop | A goroutine and a timer for each request, and the loss of all that kv's fault tests have taught its client. Not built. |
| Share only the slot map and the choice of a member | The hard part, when an id may be given up, would still exist once and be missing once. Not built. |
| **kv's engine, generic in the operation and the reply** | A protocol supplies a wire, and turns each failure into one of ten verdicts. kv's fault tests now cover the kit's retries too. |

The package is public, since kv may use only the public API.

## What it costs

`go test ./kv -bench ClientAndServer -benchtime 1500000x`, alternately, on three cores of a busy machine. It has the client and the server, and no Raft.

| | ns for a write | CPU seconds | allocations |
|---|---|---|---|
| before | 2,082, 2,209, 2,422, 1,998 | 6.8, 7.4, 7.3, 6.6 | 4 |
| after | 1,997, 2,353, 1,905, 1,950 | 6.5, 7.5, 5.9, 6.3 | 4 |

## What the engine had to learn

- **A favourite.** A host's own follower passes a write on more cheaply than the admin port does, and a peek belongs on a near replica. The favourite counts as the leader, so it is waited for while it is only slow.
  Otherwise overload would send every waiting write a second time. One that fails is passed over for five seconds, or each request would pay for finding that out.
- **A caller's deadline is no fault of the host.** kv's wires do not see contexts, but the kit's do. Counting that end as a failure would push a busy host's traffic onto the admin port.
- **Keys that move.** The group is looked up again before each retry. A write that may have run keeps its id, so each group has a client id of its own.

## What failed, and what is left

- **A burst used up every file descriptor.** With 16,384 callers on a starved machine, hosts of `bench/kit` ran out of their 20,000 and stopped. Each call that leaves its own host took a connection, with no bound.
  A client now makes 128 calls at a time to a host. The later runs, on a quieter machine, had no such failure.
- The admin port costs a client 129 µs of CPU for each write: 12,600 a second from 128 callers, in one run on a busy machine before that bound, and 5,800 with it on a busier one. All went to one group, which gets 64 calls at a time. A pipelined wire like kv's is the next step.
  In that run, two writes after the leader was frozen took 154 ms together.
