# Cursors without a new level

Decision: the kit's client orders the writes to a cursor with request ids, and marks a skip with a second cursor. The code is in `kit/cursor.go`.

## The problem

[A late write undid a `Seek`](../bugs/kit/money-13-a-late-write-moves-a-cursor.md), and [no consumer could start in a full feed](../bugs/kit/money-11-no-consumer-can-join-a-full-feed.md).
The plain fixes give a cursor a generation, and a value that means "whatever is oldest". Both change what a replica computes. The kit has no level of its own: the application's belongs to the user, so they would have needed a protocol level, and would have mended nothing until a commit.

## Ordering the writes

| option | verdict |
|---|---|
| A generation in the cursor's row. | Needs a level. |
| A request id for each advance. | Stops a duplicate of a write that has run, but not a write that its sender gave up, nor one from another process. |
| One client id for each cursor, in all processes, with the log's index as the number. | Chosen. Each write declares all lower numbers done, so the table of request ids refuses the late one. If the table has forgotten the client, the late write's *after* is too old. It works on hosts of 0.1.0. |

Two writers can draw one number. The loser gets `ErrIDReused`, reads the index again, and repeats. Since a high number would block a cursor, a host lets a certificate use such an id only for its own cursor.

## Starting at the edge

| option | verdict |
|---|---|
| Skip with a margin. | Loses events that are kept, and any margin is too small for a consumer that starts later. |
| A flag in the following process. | `Skip` and `Follow` may run in different processes. |
| Delete the cursor, and take a missing one as "oldest". | A missing cursor already means that the consumer is owed everything, as in a group that a split has added. |
| A second cursor under a reserved name. | Chosen. It counts only while it equals the consumer's cursor, so one that is left over pardons nothing. |

## What the model found

The first fix of the order let a consumer wait for a giver's cursor. With pardons in three groups, each waited for events that another would skip, and none used its pardon. Now skipped events are not awaited, but their own predecessors are, by a new query.
The model then found a false `ErrFellBehind`: one goroutine read a cursor, another used the pardon, and the first found none. A consumer now reads the cursor again before it gives up.

The model publishes nothing while its consumer runs, and so missed what a tester then found: after any move, most new consumers of a busy feed failed again. A taker's goroutine saw the giver's cursor behind the edge while the giver's goroutine was handling the oldest events.
Reading that code showed the converse too: the taker could skip events that the giver's goroutine had just read. The goroutines of one `Follow` now settle that in memory (`kit/feed_order.go`), and `TestANewConsumerOfAFullFeedGetsAMovedKeysEventsInOrder` publishes during every read.
