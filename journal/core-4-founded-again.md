# `Create` founded a live group a second time (core-4)

**How it showed.** A group had moved from its three founders to other hosts. The founders got new disks, which were accepted. `Create` then succeeded again, and host 1 read 0 where host 4 read 3.

**The cause.** Three founders or more asked only each other.

**The fix.** The proposer asks every other host that it knows, by any means, and waits up to two election timeouts for those that are silent. Any that has an entry or a tombstone, proposes the group itself, or is a blank founder of
another founding, refuses it. Nothing is deleted or proposed until then. To wait for ever would let one dead host stop every founding; what is left is [a limit](../docs/limits.md).

A fleet knows hundreds of hosts, and its directory says which groups exist, so it sets `NewGroup.NeverServed`, and asks only the founders as before. But a directory that was restored from a backup has forgotten later groups.
So `afloat group add` now refuses a number that any host reports a group of.

**The tests.** Without the fix `TestCreateDoesNotFoundAgainAGroupThatHasLeftItsThreeFounders` sees the second history; with it the call fails. `TestThreeFoundersHeedAnyOtherHostThatKnowsTheGroup` has each answer, and
`TestNoGroupIsAddedUnderTheNumberOfOneThatTheDirectoryHasForgotten` the fleet's part. The simulator's proposers ask all its hosts. The model leaves these hosts out, since they can only refuse.

**The cost.** One question to each known host, and so a connection, which also makes a host of no cluster join. Two election timeouts for each founding while one of them is silent. Not measured.
The messages are the old ones. A group's id can no longer be used again while a known host has its tombstone.

**Attack.** Someone else found three ways to a second history beside a host that knew the first, each with a test that failed first.
- The two timeouts ran from the call, and then the silent hosts were asked no more. A founding that had waited for a founder, as after a blackout, went on without them. They now run from the last answer that is needed,
  in each attempt, and the question is repeated until the proposal (`TestAHostThatKnowsTheGroupIsHeardThoughItWasSilentWhileAFounderWasDown`). An attempt that is begun again can cost two more timeouts.
- `group add` did not check the groups that the directory had as pending, and saw only leaders and replicas that are adrift. It now checks those too, and a report names every group that its host does not route to, in a new field
  (`TestNoPendingGroupIsFoundedWhileOtherHostsHoldIt`, `TestAFollowerAloneKeepsItsGroupsNumberFromBeingUsedAgain`).

`afloat init` makes its own check that every host is empty, and a host of ea7e7c7 answers the question as a new one does (both read, not run).

What is left has a test that is expected to fail, `TestCreateDoesNotFoundAgainAGroupWhoseHostsAreAllSilent`. Where the group's hosts are unknown, no mend is possible: everything that the proposer can see is as for a new group.
Where they are known and silent, the only mend is to wait for every known host, as fewer than three founders do. That is a choice, and was not made, since any dead host would then stop every founding.
