# Order across a resend, for a client that is not wrapped and uses `ONCE`

**What holds.** Each such write takes effect once, and gets the same reply. The history is linearizable: commands that were under way together may take effect in any order. Order in a pipeline is promised for one connection.
**What does not.** A library that loses its connection sends its commands again on another. A read can then see the write behind it, and two writes can change places.

**A read ahead of a write.** A door gets `GET a`, answers it, gets `ONCE 1 1 0 0 INCR a`, runs it, and the connection breaks. On a new connection it gets `GET a`, and once it has answered, the same write.
- In one run these are a pipeline that is sent twice. Its second packet was late both times. The second `GET` should say nil, or fail.
- In the other the caller has awaited each command, and after the break looks at the balance before it retries. That `GET` must say 1, since other clients may have read 1 by then.

The bytes and the times are the same. The documents of 4e5f285d tell callers to do just what the second one does: "Await the read."

**Two writes.** A door gets the write numbered 2, and later, on another connection, the one numbered 1. In one run ioredis has sent its backlog ahead of what it had written to the broken socket. In the other two callers share a client id, as the numbering allows.
No rule can hold number 2 back, since number 1 may be for another group, or never come. To refuse number 1 fails the second run, on a healthy fleet.

| what a door could refuse | what it mends | what it breaks |
|---|---|---|
| An unmarked `ONCE` that arrives while a read of its slot is unanswered | Pipelines that arrive in one piece | Callers that share an ioredis connection, on a healthy fleet, and "however often this is sent, it gets the same reply" |
| The read, if a write behind it turns out to be a repeat | The same | Every read ahead of a `ONCE` must wait for it, and a write runs behind a failure. It is a guess at resends again, as in [the guard that was deleted](../design/marked-writes.md), and a late packet beats it. |
| An unmarked `ONCE` on a connection that has ever read its slot | The read | Every pool that awaits its reads |
| Nothing: the read joins the write's entry, and so is answered from its saved result | Pipelines that are cut alike both times | Any other gets `ERR`, for an id that is used for two commands |
| **Every unmarked `ONCE`** | **Both** | **The example of `ONCE` in the documents of 4e5f285d, and every program that followed their advice.** A language without a wrapper would have no safe write left. |

Only the last is sound, and it breaks the programs that were written with most care. So nothing was built. The wrappers send no such pipeline twice, and keep the order across connections.

`TestAReadThatComesAgainDoesNotSeeTheWriteWithAnIDBehindIt` is expected to fail.
