# Seeing a service, idle consumers, callers' certificates and traces

Decision: a host samples the groups that it leads once a second; consumers wait for news at each host; a gate names what each role may send; a trace is a prefix of a payload.
It holds.
The code is in `kit/monitor.go`, `kit/news.go`, `kit/gate.go`, `kit/traceparent.go` and `fleet/service.go`.

## Monitoring

A report must not wait for a group's lock, since rollouts and repairs judge a host by it. So a goroutine samples, and skips groups that have not changed.

| figure | chosen | not chosen |
|---|---|---|
| runs and refusals | plain counters in each machine; the monitor adds their growth while its host leads | Shared atomic counters would be contended, and would count followers and replays. |
| the oldest message's age | a count of the outbox's messages by the second of their numbers | A scan sorts the group's pending rows under its lock. The count alone says nothing: under load it is never 0. |
| all ages | the group's time, plus how long that has been seen to stand still | The host's clock: one that is eight days fast would page somebody. |
| a migration's end | the union of finished ranges over the hosts | A sum counts a group twice while its leader changes, and would say "ended" too soon. |

## Idle consumers

A consumer asked each quiet group once a second. It now keeps one request open at each host. Every replica tells, and not only the leader, so no change of leader has to be followed, and one unreachable host hides nothing.

Three processes, 1,000 groups, four cores; CPU time from the scheduler's statistics over 15 s. One run each.

| | polling (7998b790) | news |
|---|---|---|
| hosts without a consumer | 51 ms/s | 52 ms/s |
| hosts with an idle one | 246 ms/s | 61 ms/s |
| the consumer | 119 ms/s | under 0.1 ms/s |
| from a payment's answer to its event, five times | 894 to 974 ms | 3 ms |

A busy consumer still writes one entry for each batch that it handles, to move its cursor.

## Certificates

The gate lists what a role may send, so a new operation is denied until it is named. A consumer needs cuts to load itself, and so reads every value.
I first meant to let it pass any cut. A group that has passed a number from the future would serve its old capture to a later backup, so the gate asks group 1 whether that cut has begun.

## Traces

A field in each command, message and event would have changed three formats, and cost those who do not trace. No CBOR value begins with 0xff, so that byte marks a trace context before the payload.
The state machine knows of it in one place: an id's hash leaves it out, or a retry in a new span would be refused as another command.

## The cost for those who use none of this

Timings of `bench/kit -accounts 200000`, 7998b790 against itself with these changes alone, in turn. The sandbox was short of cores, and the spread hides anything under about a fifth.

| µs of CPU for a transfer | before | after |
|---|---|---|
| within a group | 54, 71, 69, 60 | 75, 65, 51, 45 |
| between groups | 90, 99, 113, 85 | 110, 100, 106, 84 |

By count, a transfer gains two increments and a few comparisons, and one between groups two updates of a small map.
