# core-51: a leader took its ticket without a commit that the simulator saw

**How it showed.** Seed 123014049 at 171ec37, one of 25,000: "host 1 is proven in group 3, with no Rejoin committed since it started".

**The cause** is the observer, which learns of a commit from the leader's status or messages. The group had three unproven voters, so a commit needed them all. Entry 5 dissolved it, and entry 6 was the leader's own Rejoin.

| at | what happened |
|---|---|
| 5.084 s | Host 1, the leader, had synced entry 6. |
| 5.229 s | Host 2 acknowledged entry 7. |
| 5.522 s | Entry 5 was committed. |
| 5.667 s | Host 3 acknowledged entry 6, which it had synced at 5.565 s. It then applied entry 5, and said that the group was dissolved. |
| 5.668 s | Host 1 read both messages in one round. It committed entry 6, took its ticket, and removed its replica. |

A print in `takeTicket` showed the commit index 6, and the voters at 7, 7 and 6. So the engine kept its rule, and left no status or message to show it.

**The fix** (`noteLastRejoin` in `internal/sim/group.go`). In the round in which the leader of a dissolved group removes its replica, the observer notes whether that leader's own Rejoin has its quorum.
If it has, and that process then stores it as its ticket, that is taken as the leader's word that it committed, and gets the checks of any commit. See [the changed checks](../../testing/changed-checks.md#a-commit-in-a-leaders-last-round).

**The test.** `TestALeaderThatIsDissolvedTakesItsTicketOnlyAfterACommit` failed, and now passes.

**The cost.** None. The engine has not changed, and no seed draws anything else.
