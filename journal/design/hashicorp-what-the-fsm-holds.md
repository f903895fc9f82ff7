# What the FSM holds under the adapter for hashicorp/raft

**Decision:** the FSM is restored only from its snapshot store's newest snapshot, and keeps a later state of the same history. One small file records that history.
**Holds:** yes, on the testers' programs with three kinds of FSM. Each of Afloat's snapshots still copies the whole state.
**Code:** `hashicorp/holding.go`, `snapshot_store.go` and `restore.go`.

## The problem

The FSM, the application's snapshot store and Afloat's snapshot each have an index. The adapter took Afloat's for the truth, and left the store alone when it was ahead. Four bugs followed: 101 payments of 201, 310 of 210, repeats on new servers, and a store that deleted each new snapshot.
Programs rely on an unwritten rule of hashicorp/raft, that the FSM is the store's newest snapshot plus later entries. The adapter now keeps that rule.

## Telling histories apart

These were weighed on paper, and only the last was built.

- **Raise the terms at a recovery,** so that term and index order all snapshots. No margin is provably enough, two recoveries can tie, and a cluster that 0.1.0 has recovered would stay stuck.
- **Ask the group for its incarnation.** A state machine without files gets no stamp, and a status that is read during `Restore` may already be the next replica's.
- **A random number in the recovery's snapshot, and in a file.** It is exact. If 0.1.0 drops it, the FSM is merely restored once more. The store is made to keep the right snapshot by raising the term under which it is stored, which stays local.

A skipped command whose term is above the held state's proves that the state is foreign, as after old disks were vouched for. The FSM is then rebuilt.

## Trying a Restore

An FSM cannot be copied or emptied, so a trial must use the real one. Restoring, going back and then committing would cost three restores, and show readers the backup twice.
So the leader keeps the tried state, and accepts only the commit. If anything else follows, its machine fails on purpose, and Afloat's own restore and replay go back. The trial follows a barrier with data, which 0.1.0 ignores, so no level is needed.
The first version ran the trial inside that entry, and [lost the leadership whenever it was slow](../bugs/clients/adapter-19-a-slow-restore-never-commits.md). It now runs between entries.

## What stands in the way of incremental snapshots

Five snapshots of one payment on 100 MiB still write 500 MiB. To refer to the application's snapshot, the adapter would have to be a state machine with its own files, whose thin snapshots 0.1.0's adapter cannot read. That needs a new level, and was not tried.
