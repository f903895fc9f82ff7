# check-8: latency alone was refused as overload

**How it showed.** At a round trip of 400 ms, over half of a jump to 1,000 writes a second was refused, though nothing had a limit of throughput. So, now and then, was a writer who waits for each answer.

**Cause.** [A window](windows.md) took all of a write's time for work. A forwarded write travels for 0.8 of the timeout that its window aims at, so the window grew by a quarter in each trip, if at all.

**Fix.** A group whose writes fill a window times a question for a read index, which goes the way of a write without its bytes (`replica/trip.go`). If that takes a tenth of a timeout or more:
- Writes that were sent close together show a rate without the trip. The window aims at two trips at the least, and a write that has queued nowhere does not shrink it.
- A write may queue for one and a half trips longer, but only while the last one took less than that.

Below a tenth, the windows are as they were. While the host is overloaded the measured trip may only fall, since on a full link a question queues too.

**What failed on the way.** A busy processor passed for distance, which caused elections in 30 cases. So a replica counts only the time in which it had its ticks, and a leader's answer says how long it was busy.
Two trips more in the queue, whatever the last write took, left outcomes unknown under a real overload. The figures have little room: with one and a quarter trips as the bound on the last write, the jump is refused again.

**Test.** Four cases of `TestAJumpInLoadBelowTheCapacityIsNotRefused` and `TestWritersWhoWaitForEachAnswerAreNotRefusedForLatencyAlone` failed without the fix, as did the rig's stage `long-trips`. All pass unchanged.
`TestOverloadAtALongRoundTripFinishesWhatItAdmits` passed before, and guards the other side.

**Cost.** One read round in a timeout for such a group, and a second when the trip seems to have risen. It is ticked until the answer comes, and asks again on each beat.
With 300 groups that were all overloaded, at a round trip of 96 ms, that doubled the heartbeats. Speed was not measured. One field of `ReadReply` that was zero; an earlier build's busy time is not taken off.

**Attack.** Someone else stalled the network for 0.2 to 0.65 timeouts just as an overload began. That passed for distance, and the windows opened. A leader whose processor was the limit then sent so much at once that it fell silent:
17 of 360 cases had elections, and none had before this fix. A longer trip is now believed only once a second question has waited too, for a twentieth of a timeout more than the trip was.
None of the 360 has an election then (`TestAStallAsAnOverloadBeginsIsNotTakenForALongTrip`, of whose 18 cases 8 failed). There is little room here either: with a tenth, two cases at 400 ms fail.
A second stall just behind the first would still pass for distance. The question cannot disturb a read: it only takes a number, and a read is still served only by an answer to its own number or a later one.

**In doubt.** The rig's stage `overload` failed in 2 of 8 runs with this fix, where 2 and 8 commands had no reply in 4 s, and in none of 6 runs before it. On a starved machine a third more requests took over 2 s with the timing of trips than without, in 12 runs each.
That is too little to tell, and is not traced. A question may queue on a full link before its host counts as overloaded.
