# Idempotency keys age by real time

Decision: a key is forgotten only once a replicated *horizon* has reached its deadline. The leader keeps that horizon behind the group's time by as much as that time has strayed from its monotonic clock.
It holds.
The code and the argument are in `kit/internal/state/horizon.go`, and the tests in `kit/horizon_test.go`.

## The problem

A key was forgotten when the group's time reached its deadline. If two voters' clocks jumped ahead by `KeepIDs`, every key went at once, and a retry ran its payment again.

## Options

| option | why not |
|---|---|
| Refuse any attempt that could belong to a forgotten key. | A retry from another process is a new call with a fresh deadline. The group cannot tell it from a new command, unless ids carry a time, and they are the caller's. |
| A replicated age that only ticks advance, by a fixed stride. | Deadlines would be in one group's age. Rows reach a taker before the giver's age does, so a move would have to rewrite them all. |
| Wait out `KeepIDs` on the leader's stopwatch, and store nothing. | A fleet that restarts more often than that would never forget a key. |
| Bound the horizon by the lowest offset alone. | Keys are kept long enough. But after a jump and its correction the time stands still, so an attempt that a frozen host holds stays valid and outlasts its key. |
| The group's time less the spread of the offsets. | Chosen. |

## What it costs

A group that holds keys writes one or two ticks in each sixteenth of `KeepIDs`. A replica counts the time for which it was down as a jump, so while it leads, keys are kept that much longer, for twice `KeepIDs` at most.
Two wall clocks that jump *and* a leader whose monotonic clock runs fast still shorten a key's life. No clock is then left that could tell.

## What failed

The first version timed its periodic tick from the last one. A tick vouches only for a time that the leader has already applied, so the stored horizon was always one tick old, and a group that restarted after each tick made no progress.
