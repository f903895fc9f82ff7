# A returning host filled the disks of the healthy ones

**Found by** the tester of stress (`stress/1b`). K69 has the same cause.

**How it showed.** With a quarter of their volumes free, one or both healthy hosts ended seconds after the third returned.

**Cause.** Nothing outside a state machine knew the size of its own files. So a leader stored a full snapshot of every group at once, taking each to be as small as the thin one before it. A repair placed the kit's groups as if they were empty.

**Fix.** `Kind.Size` reports that size. A request for a full snapshot first claims room in the store: one copy may take all that is free, and several only what leaves the host short of full. A replica that is refused goes on with thin snapshots, and a leader hands over after 30 election timeouts.
A follower pulls a snapshot only if its files can grow to that size too, and a full one takes any that is smaller than its files. Status carries the size, and placement counts it.

Streaming to the returning follower would need no room at all. It was not done, because a restore that is cut short leaves no state, and that follower's log has been counted in quorums.

**Cost.** With little room, groups catch up in turn, at least five election timeouts apart. The kit's size is that of its files, so rows that compress well are underestimated; the snapshot then fails for lack of space, and is tried again. Leaders of 0.1.0 report no size, and behave as before.

**Tests.** `TestALeaderStoresACopyOfItsStateOnlyOnceThatFits`, `TestARepairCountsAStateMachinesOwnFiles`.
