# Replicated time

Decision: the host that takes a write stamps it with the median of a majority of the voters' clocks, and a group's time is the highest stamp so far.
The stamps and the maximum hold. The median has given way to [a time that the hosts carry](carried-time.md).
The code is in `internal/clock`, `time.go` and `internal/machine/request.go`; the other changes to the state machine's interface are in `statemachine/on_disk.go` and `internal/machine/lag.go`.

## The problem

A trial ledger stamped each command with the clock of the host that received it, and kept the maximum. One write through a follower that was 200 hours fast released a seven-day hold, and time then stood still.
The maximum is right, since time must not go back. So no wrong stamp may ever get into the log.

## Options

Only the last was built. The others failed on paper.

| option | why not |
|---|---|
| The leader stamps with its own clock. | The leader's clock may be the wrong one. |
| Each entry may advance the time by a bounded step. | A group that was idle for a week must jump a week, and cannot tell that from a wrong clock. |
| The leader appends checked ticks. | An idle group never sleeps, and between ticks the time is old. |
| Clocks ride on heartbeats, and the leader stamps. | Every kind pays, a sleeping group has no fresh readings, and the Raft core would have to know of time. |
| Hosts ask each other on demand, and the proposing host stamps. | Chosen. Raft does not see it, groups share the answers, and nothing is sent while nobody wants the time. |

## Details that mattered

- **The monotonic clock can be wrong too.** A reading is used for one election timeout from when it was asked for, and an agreed time for one more. A clock that races only asks more often. One that stands still gives a stamp that is too early, which the maximum ignores unless the group was idle.
- **Two readings.** The first idea was to take the lower, which is never ahead. But with a slow clock the time then stands, a hold that is placed meanwhile gets an early deadline, and it lapses when the third voter returns. That is a wrong answer, so two clocks that disagree give none. It costs availability when one of three voters is down and another is wrong.
- **The voters, and not any peers.** Other peers would break that tie, but then the promise would depend on who happens to be connected.
- **A fleet founds its groups at protocol level 1**, where a timed write is refused. So a kind can say `MinProtocol`.

The cost is 8 bytes in a timed entry, four small messages a second between two hosts while any group is written, and one round trip for the first write after a quiet second.

## The other gaps of the interface

An adapter for another library's users had met these.

- **A Sync that lags.** Simply declining the snapshot would never cut the log of an engine that is always a little behind. A snapshot at the index that Sync reports needs the session table as of that index, which is gone. So the machine keeps one draft, and completes it when a later Sync has passed it. Lagging needs `ErrLags`, since an old stamp without it has so far meant a bug, and is still caught as one.
- **Type assertions.** `Kind.OpenDisk` returns a machine that has `Sync` and `Close` itself. A generic `Kind[M]` would have put a type parameter on `Config`.
- **Followers that apply late.** `Kind.ApplyAtOnce`. Its cost was not measured.
- **`ErrResultLost`** now says that the lost result may have been a refusal. It still matches neither `ErrUnknown` nor `ErrNotApplied`, since programs retry on those.
- **A caller's listener** needed no `Insecure` any more; only its comment was out of date.
