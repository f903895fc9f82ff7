# fleet-29: the survivor of an unlisted group waited for a record that nothing could write

**Found by** an independent tester of [the wait for the record](../../design/ordered-histories.md), on real processes.

**How it showed.** An application had founded group 5000 on a fleet's hosts, lost two of its three voters, and called `Group.Recover`. With f88932a2 the group then served.
Now the survivor said to run the recovery again, `group recover` said that there was no such group, and `group add-replica` found no leader. Nothing was lost.

**The cause.** `fleet` sets `Config.AwaitsRecord` for the whole host, but recovered only the groups that the directory lists.

**The fix.** `group recover` takes an unlisted group too. It finds the replicas in the hosts' reports, and the voters in the survivor's log. The reservation and the record are as for any group, so the hosts that it gives up are stopped too.
`group checksum` takes one as well, since the documented restore ends with that.

I rejected exempting unlisted groups from the wait. A host's copy of the directory may be old, or restored, so a listed group's survivor could have taken itself for exempt.

**The tests.** `TestAnUnlistedGroupIsRecoveredLikeAnyOther` and `TestTheApplicationsOwnRecoveryOfAnUnlistedGroupCanBeFinished` failed without the fix.

**What is left.** A silent voter that the survivor's log does not name is not asked for, since no placement names it either. A run that finishes an earlier one adds no voter.

**Later.** An application that added a voter to its survivor ended the wait. That history served on no record, so nothing stopped the hosts that it had given up.
Such a survivor now takes no member (`TestASurvivorOnNoRecordTakesNoNewMember`, which failed first). The check is in the leader's step, since a change may have been waiting since before the recovery.
