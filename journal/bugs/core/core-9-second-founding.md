# A second history was founded in silence after most founders had lost their disks (core-9)

**How it showed.** Hosts 1 and 2 committed a write, while host 3 had only its ticket. Both lost their disks. `Create` then deleted host 3's replica, founded an empty group, and returned nil.

**The cause.** Blank replicas were deleted once no host had an entry, though the hosts that had one might be gone. The write cannot be brought back, but its loss must not be hidden.

**The fix.** No group opens until every founder has its ticket, so any founder that keeps its disk is a witness. `Create` refuses, with `ErrExists`, while a blank founder has a ticket that a majority of its founders lacks.
- That alone would refuse after a mere crash of the proposer, before its invitations arrive. So the proposer syncs the first entry before it sends it. One that has its ticket and is blank then proves that nothing was committed. Its replica is deleted last.
- A blank replica's answer now says whether it is stale. An older host says nothing, and counts as having its ticket.
- A proposer that is lost early leaves the very same answers as a majority that is lost late. Only the caller can know, and says so with `NewGroup.NeverServed`. A fleet does, since it routes no client to a group until its directory has it as founded.

If no founder has anything of the founding left, there is no witness, and the hosts are exactly as those of a new group.

**The tests.** Without the fix `TestCreateRefusesWhileAProvenFounderShowsThatTheGroupMayHaveServed` sees the call succeed; with it the call is refused, and deletes nothing.
The model now holds with two of three disks lost (`founders=3 attempts=2 disks=2 campaigns=1 synced`), and fails with `IGNORES_TICKETS`, or without `synced`. The simulator checks the proposer's sync, and meets the refusal.
It never loses a committed majority, so only the test and the model catch the mutant `founding-hides-a-lost-majority`. The simulator catches `founding-entry-sent-unsynced`.

**The cost.** One more sync in a row for each founding; not measured. After the loss of the proposer's disk in a founding, a second call may need `NeverServed`. One field of `MsgFoundReply` that was unused has a meaning.

**Attack.** A copy of a founder's disk from while it was blank, beside lost ones, still deceived this. Someone else mended that: only a founder that is proven shows that it never had an entry
(`TestABlankFounderThatMayBeOnAnOldDiskDoesNotShowThatTheGroupNeverServed`, three of whose cases failed first, and the mutant `founding-trusts-a-rebooted-founder`). That only refuses more, so the model is unchanged.
It costs a call with `NeverServed` after a blackout in the midst of a founding, and one more value of that field. A host of ea7e7c7, or one under `TrustDisk`, counts as proven.
