# driver-43: a driver whose output was not read held the fleet

**Found by** an independent test of upgrades, on real processes.

**How it showed.** The reader of a rollout's output stalled. The driver stood still and kept its claim, so `rollout pause` timed out and `rollout back` was refused.

**The cause.** Events, notes of waiting and the commit's question are calls from the driver's work, while its beats have a goroutine of their own.

**The fix** (`fleet/held_up.go`). While such a call has lasted for over 5 s, the driver does not beat. It is then like one whose process is stopped, from which a takeover is safe. When the call returns it beats first, and ends if it was paused or superseded.
A queue of events was the other choice. With that, a rollout would go on unseen, and a caller could no longer act on an event before the step that it announces.

**The test.** `TestADriverWhoseEventsAreNotTakenDoesNotHoldTheFleet` failed without the fix. The finder's script passes.

**The cost.** A driver that is paused in that state leaves its host drained, as a killed one does, until the next run.
