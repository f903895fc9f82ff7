# `Create` founded a live group a second time (core-4)

**How it showed.** A group had moved from its three founders to other hosts. The founders got new disks, which were accepted. `Create` then succeeded again, and host 1 read 0 where host 4 read 3.

**The cause.** Three founders or more asked only each other.

**The fix.** The proposer asks every other host that it knows, by any means, and waits for each answer. Any that has an entry or a tombstone, proposes the group itself, or is a blank founder of
another founding, refuses it. Nothing is deleted or proposed until then. A call that runs out of time names the silent hosts. A founder that has never been heard, and that a later call for the same group leaves out, is not asked, so that a mistyped one can be corrected. A first fix took two election timeouts of silence as consent, which was a guess, and is deleted.

A fleet knows hundreds of hosts, and its directory says which groups exist, so it sets `NewGroup.NeverServed`, and asks only the founders as before. But a directory that was restored from a backup has forgotten later groups.
So `afloat group add` now refuses a number that any host reports a group of.

**The tests.** Without the fix `TestCreateDoesNotFoundAgainAGroupThatHasLeftItsThreeFounders` sees the second history; with it the call fails. `TestThreeFoundersHeedAnyOtherHostThatKnowsTheGroup` has each answer, and
`TestNoGroupIsAddedUnderTheNumberOfOneThatTheDirectoryHasForgotten` the fleet's part. The simulator's proposers ask all its hosts. The model leaves these hosts out, since they can only refuse.

**The cost.** One question to each known host, and so a connection, which also makes a host of no cluster join. While one of them is down, a founding waits, unless the caller sets `NeverServed` or bans that host. Not measured.
The messages are the old ones. A group's id can no longer be used again while a known host has its tombstone.

**Attack.** Someone else found three ways to a second history beside a host that knew the first, each with a test that failed first.
- The two timeouts ran from the call, and then the silent hosts were asked no more. A founding that had waited for a founder, as after a blackout, went on without them. The question is now repeated until it is answered
  (`TestAHostThatKnowsTheGroupIsHeardThoughItWasSilentWhileAFounderWasDown`).
- `group add` did not check the groups that the directory had as pending, and saw only leaders and replicas that are adrift. It now checks those too, and a report names every group that its host does not route to, in a new field
  (`TestNoPendingGroupIsFoundedWhileOtherHostsHoldIt`, `TestAFollowerAloneKeepsItsGroupsNumberFromBeingUsedAgain`).

`afloat init` makes its own check that every host is empty, and a host of ea7e7c7 answers the question as a new one does (both read, not run).

`TestCreateDoesNotFoundAgainAGroupWhoseHostsAreAllSilent` founded the group again while silence counted as consent, and now passes. `TestAFoundingNamesTheSilentPeerThatItWaitsForAndCanBeToldToDoWithout` has the ways round a dead host.
Where the group's hosts are unknown to the proposer, all that it can see is as for a new group: [a limit](../../../docs/reference/limits.md).

**A second attack.** The exception for mistyped founders was too wide. It passed over every silent host whose address had come with any other call of `CreateGroup`, even one that had succeeded, and so founded a group again beside its known host
(`TestAHostThatAnotherFoundingHasNamedMustAnswerToo`, which failed first). `TestAFounderThatWasMistypedAndCorrectedHoldsUpNoLaterFounding` guards the narrower rule.
