# core-51: a leader took its ticket without a commit that the simulator saw (open)

**How it showed.** Seed 123014049 at 171ec37, one of 25,000: "host 1 is proven in group 3, with no Rejoin committed since it started".

**The cause** is probably the observer. In one round the leader heard that a follower had synced that Rejoin, and that the group was dissolved. It took its ticket and removed its replica, so no status or message showed a commit.
[The same blindness](changed-checks.md#checks-that-had-been-called-weaker-or-too-coarse) is mended for a sole voter. That the commit had its quorum has not been checked.

**The test.** `TestALeaderThatIsDissolvedTakesItsTicketOnlyAfterACommit` is expected to fail.
