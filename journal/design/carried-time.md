# The hosts carry the agreed time

Decision: each host carries the last agreed time on its monotonic clock, and wall clocks may move it only in small steps, or after an hour. It replaces the median of the voters' wall clocks in [replicated time](replicated-time.md).
The code is in `internal/clock`, and [the internals](../../docs/internals/groups.md#time) have the rules.

## The problem

[Four bugs](../bugs/kit/money-2-wrong-clocks-move-the-time.md) had one cause: the time was whatever a few wall clocks showed at one instant. A group's time is the highest stamp so far, and messages spread it, so one wrong stamp fires every timer of the fleet, and cannot be taken back.

## Options

| option | result |
|---|---|
| Never let the time run faster than a monotonic clock. | Impossible. After a blackout, a week without power looks exactly like clocks that are a week ahead. |
| Go on with standing time while two clocks disagree. | A hold that is placed meanwhile gets an early deadline, so it lapses early. |
| Let message numbers leap after a recovery. | Tried on the state machine. Delivery raises the receiver's time to the number, so a leap of 200 hours moved its time by 200 hours. Separating the two needs a level. |
| Raise a recovered group's time above all others'. | Chosen. 20 of 20 messages arrived, and the receiver's time moved by 20 ns. |
| Carry the time, with the median of the carried times and of the wall clocks near it. | The first sketch. It passed the testers' six scripts, and had the three holes below. |

## What the first sketch got wrong

- It decided as soon as two hosts had answered. A host whose two clocks are wrong alike, as after a pause of its machine, could so teach its time to one that had just restarted, and the two then outvoted the third. Now a host decides early only if most of the hosts that it asks support the time.
- Of two wall clocks near the carried time it took the lower. A clock that drifts slowly dragged the time along. Now the carried time casts the deciding vote.
- A host that knew no peer yet agreed with itself, and then told that time as a carried one. Now such a host carries nothing.

The sketch also deleted the check of the level, and a group's own cache. Both stay: beside hosts of 0.0.6, which tell no time, a timed write must get `ErrLevel`, and not wait. The voters are still asked, since a host may reach them and none of the six that it has picked.

The first version refused timed writes on any sole voter that carried no time and reached no other host. The lone survivor of three hosts then took no payment until a new host had joined, which a test and a tester's script both showed.
Such a host now uses its wall clock, as a cluster of one does, and `afloat group recover` holds that clock against the operator's. In a cluster of over seven hosts it still refuses, since it has not asked them all, and is more likely cut off than alone.

## What no rule can mend

- With nobody carrying the time, most wall clocks that are wrong look like a long blackout.
- If the only carrier's time is confirmed by no other clock, either its monotonic clock or all wall clocks are wrong. The earlier time is taken. So a jump ahead does no harm, but after a jump back, or a pause of that machine, the time lags for an hour.
- Wall clocks that insist must win in the end, or a time that was wrong once would stay wrong for ever. The hour is a choice.
- A sole voter that has restarted, and hears nobody, has one clock. It cannot tell whether the others are dead or cut off.
- Two restarted hosts whose clocks disagree, beside a dead one, cannot know which is right.

In a fleet of over seven hosts, each host asks a sample. If a whole zone's clocks are wrong at a cold start, some host's sample can have a wrong majority. That was reasoned, and not run.

## What a tester of the fix found

With half of the asked hosts dead, each payment after a quiet second waited an election timeout for them anew. A host that has left its last question unanswered is no longer waited for, except by one that carries no time.
At first a carried time without a second clock did not count. With one host down, a jump of all wall clocks and one restart then lapsed a hold. Now it counts if it is the earlier one.
And status said for up to a minute that timed writes were refused, after they worked again. A host now asks again every few seconds while status has anything to say.
