# fleet-3: hosts that a recovery gave up served the old history

**How it showed.** After `group recover --dead 5,6` the group left its survivor. Hosts 5 and 6 returned, fetched the directory, elected a leader, and answered from the old history. Status was healthy.

**The cause.** Only a message of the new incarnation ended an old replica. The directory did not record the recovery, and reports named no incarnation.

**The fix.** The directory lists the incarnations that each group's recoveries have made. A host stops any replica that those have left behind, and follows no leader of such a history.
It does so before it delivers its first message, by its cached copy or [by what it is told as it starts](../check/check-1-retired-hosts-return.md).
- It keeps a list, and not only the last, since an incarnation cannot tell by itself that it is two recoveries behind, or which of two rivals counts.
- The replica stops, and is not set aside: the directory could be [a rehearsal's](../core/core-3-rehearsed-recovery.md).
- A stale replica is left running, since it may be the backup that the group must next be recovered from.

Reports name each replica's incarnation. Two of one group, or one that was given up, are status's first problem, and a leader of such a history is not taken for the group's.

**The tests.** `fleet/given_up_hosts_test.go`. Without the fix host 5 reads 0 after write 1 was acknowledged; with it the read is refused. `scripts/repair/given-up-hosts.sh` does the same with real processes.

**The cost.** The directory has a new field, of about 20 bytes for each recovery. `group recover` refuses while one of the directory's hosts runs a build from before it.
A host that was given up and returns keeps status unhealthy until it is added, retired or emptied. Each message costs one more look into a map that is nearly always empty (not measured).

**Attack.** The tests are in `fleet/recorded_recoveries_test.go`, and each failed before its mend.
- The record was a new op. With a real host of ea7e7c7 among the directory's three, the command succeeded, and left that replica at version 6 and the others at 7. Other ops depend on the version.
  The record now rides on `place`, so every build counts the same versions, even in a replay after a rollback, and the command refuses beside such a host. A replica that goes back later lacks the field, and only that.
- A command that was killed after the rebuild left no record, and a repair then led to the old bug. Every move now records a recovery that the group's leader shows, unless that is a rival of a recorded one.
- An incarnation that was drawn a second time stayed in its old place in the list, which gave up the true history. It now goes last.
- Adding a host again, as status advises, hung if its replica was two recoveries behind, or a rival. The leader of the last recorded incarnation now has it set aside.
- If the recovered group was lost too, `recover` advised a restart that could not help, and a given-up replica with thin snapshots cannot be exported. The runbook now has a way, by hand, and the refusal names it.

A third reader found that `recover` did not order histories by the record. Of two rivals, or two that are two recoveries apart, it kept the one on the host with the lower id. So it rebuilt a group from an old backup,
and had a running replica with acknowledged writes set aside (`TestARecoveryKeepsTheLatestHistoryThoughAHostWasRestoredFromAnEarlierOne` read 0 after a write). It now keeps the one that was recorded later.
It also misjudged which run had been cut off, and each case has a test that failed first. It took a given-up survivor that had not stopped, as on an earlier build, for that of such a run, and would have recorded it as the last.
And it could not finish a run for a group that the directory placed on one other host, so that rival was never recorded.
By reading, a move records a rehearsal only after it has added the live hosts to it, which [stays open](../../design/what-a-host-cannot-know.md). A host of an earlier build blocks no recovery for good, since it can be restarted by hand, which was tried with real processes.

**Beside an earlier build.** Such a host hands on any version without the record. Whoever took that copy took no other of that version, and forgot a record that it had.
Copies of one log are now merged: the later version, with the fuller list of each group. A long poll says how many recoveries its caller has, and is answered if the same version has more; an earlier build ignores that.
Without this, in `fleet/record_through_an_earlier_build_test.go`, host 5 serves the old history, and forgets the record at a restart.

A replica of the directory that has been back on ea7e7c7 may lack the record in its state, while its host's copy has it. Its checksum differed for good, and a recovery of the directory from it made every host forget the record.
Each move now hands the replicas the record so far, in a field that commands already have, unless one of the directory's hosts is on ea7e7c7; and a recovery keeps the record of the hosts' copy. A replica that has the record is not changed.
Both tests, in the same file, failed first. Until the next move the checksum still differs.

**Attack on the merging.** It held beside the real programs of ea7e7c7, on a host of the directory and on the survivor. Given-up hosts, and later the survivor of a rival recovery, were started while only those answered, and served their old histories.
They stopped within 6 s of the others' return, with no new version. Moves and repairs worked in the mixed fleet, by either program.

**A second reading of [what is left](../../limits/impossible-recovery-beside-a-majority.md),** by a model that wrote none of this, could not refute it. The run that must serve is the loss of a minority, which is promise 5 itself, so here a fix would break a promise and not only cost time.
It tried two more ideas. A start could wait for every known host, which would pass the test, since its three hosts restart. But it would do nothing for hosts that were only cut off, and one dead host would then stop every restart.
A recovery could strike out the anchors of the hosts that it gives up. But an anchor is a folder that only its own host need reach, and a host without one is as before.
