# fleet-30: the rerun of a recovery that was cut off discarded writes that the group had acknowledged since

**Found by** an independent test of backups and recoveries, on real processes.

**How it showed.** `group recover` got Ctrl-C after host 6 had rebuilt the group, and before the record. Hosts 4 and 5 returned and acknowledged 50 writes. Host 6 then stopped both,
status advised a rerun "which loses nothing", and that needed no `--dead`, printed no loss, and set the 50 writes aside. A survivor that had merely lagged, came from a backup, or had long been left behind by a repair won in the same way.

**The cause.** Two rules took a later incarnation for a better one, though only the record makes it count. The survivor announced it to its old peers, and the plan preferred it to any log, and then skipped its checks.

**The fix.**
- A survivor that is on no record, and whose log has no command, answers no message of an earlier history (`provisional`). It sets itself aside for a leader that has committed as far as its origin, or was elected after it.
- Its host notes what it is rebuilt from (`fleet.Origin`: history, position, members), and every plan ranks it by that. One path makes all checks for every run, and always prints what may be lost.
- Without the note, as in a backup or on 93481c62, the survivor's seat bounds that position. The plan refuses if any replica goes beyond it.
- The plan is made once more between the rebuilding and the record, since a snapshot can take minutes.
- Status says how to finish such a recovery and how to abandon it. A driver takes the leader that serves for the group's.

**The tests** are in `fleet/repeated_recovery_test.go` and at the end of `internal/replica/recovery_test.go`. The model is `test/spec/rerun.pml`.
One in six of the simulator's recoveries is now never recorded, and the old history must go on. That found two snapshots which ended the survivor's silence: one for a new mirror, and one after deletes.

**The cost.** One more survey in each recovery, which waits five seconds for a host that hangs. One small note for each group that a host has rebuilt, and a field in reports; 93481c62 skips both.
A rerun needs `--dead` for every silent member of the survivor's old log, as the first run did.

**Tried and dropped.**
- To yield to any leader. One that was only paused may lack what its successor committed, and the survivor may have the last copy.
- To yield whenever the host knows of no record. A host can lose its record, and builds before 93481c62 served without one. So the log must show that nothing was served, and such a survivor takes no snapshot of its own accord.
- The seat alone, with no note. A survivor that is rebuilt twice moves its seat past writes that it lacks, and the seat names neither history nor members.
- To refuse every rerun without a note. An application's own `Recover` could then not be finished beside an equal log.

**What is left.** A survivor on 93481c62 still stops the replicas that it meets; the plan then refuses, and names it. Without a note, a replica whose log is newer by its term alone, shorter,
and of a term that the survivor had seen, is taken for older. If the old history elects a leader between the last plan and the survivor's hearing of the record, both histories end; the old replicas are kept, and are recovered from as the runbook says.
