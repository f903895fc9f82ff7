# check-8: latency alone was refused as overload

**How it shows.** At a round trip of 400 ms, over half of a jump to 1,000 writes a second is refused, though nothing has a limit of throughput. So, now and then, is a writer who waits for each answer.

**Cause.** [A window](../../design/windows.md) takes all of a write's time for work. A forwarded write travels for 0.8 of the timeout that its window aims at, so the window grows by a quarter in each trip, if at all.

**Fix.** Echoes measure the distance, and windows leave it out of their rates. [The design](../../design/distance-and-deadlines.md) has the options, the figures and what is left.

**Tests.** `TestAJumpInLoadBelowTheCapacityIsNotRefused` and `TestWritersWhoWaitForEachAnswerAreNotRefusedForLatencyAlone` were expected failures, and are unchanged. They replace the test that ran only their short trips.
`trip_test.go` also has a slow rise, and a queue that is no distance. The rig's stage `long-trips` holds.

**Cost.** Ten echoes a second to each host that a shard's writes go to. 93481c62 ignores them, so towards such a host the bug stays.

**Left.** If the round trip jumps from nothing to 400 ms just as 5,000 writers begin, some are still refused: 174 to 3,428 in three runs on four cores, where an earlier test had about 40,000. And 617 to 2,140 had no answer in 4 s.
In the run that was traced, nothing was committed for over 2 s after the jump, and leaders changed. TCP's reaction to the jump is the likely cause, which was not shown.

**An earlier attempt** (e601617 and 538b447). A group whose writes filled a window timed a question for a read index, which goes the way of a write without its bytes. If that took a tenth of a timeout or more, the windows allowed for it.
Both tests and the stage passed. But other delays passed for distance, and each needed a rule of its own: a busy processor, which caused elections in 30 cases, and then a stall as an overload began, which did in 17 of 360.

**Why it was undone.** With those rules it still harmed plain overload, which matters more. A question queues on a full link too, probably before its host counts as overloaded.

| | with the timing of trips | without |
|---|---|---|
| runs of the rig's stage `overload` in which a command had no reply in 4 s | 4 of 11 | 0 of 9 |
| the most commands ahead of the read in `TestOverloadOfASlowStateMachineIsRefusedNotQueued`, in 108 cases on one starved core; 1,000 are allowed | 1,006 | 668 |

A refusal says that nothing was applied, and a longer election timeout avoids it. A timeout leaves the outcome unknown.
The tests that guarded the attempt stay: `TestOverloadAtALongRoundTripFinishesWhatItAdmits` and `TestAStallAsAnOverloadBeginsIsNotTakenForALongTrip`.

**Attack** on the undoing. The files that the attempt touched differ from what they were before it only by later fixes, of which check-6 keeps `Host.Late` for its own timings. No delivered build had the field in `MsgReadReply`, and no document or planted bug names what is gone.
The two tests have the loads and demands that they had at f331ca7. A jump through a follower is refused at a round trip of 200 ms already, which the page of known failures now says.

**Later.** Mended by [flows and echoes](../../design/flows.md).
