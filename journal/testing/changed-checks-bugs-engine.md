# Checks that were changed with the engine's fixes

| check | change | why |
|---|---|---|
| The simulator: a kill with an attached mirror costs no standing | Not asked of a start that draws a new id, after a kill between a peer's news of an old disk and the end of its handling. | That start must make the replicas stale. Seed 73108055 took that for a fault. |
| The simulator: an undo brings back only what the observer has recorded | A replica that was stale may also come back unproven, if a take-up was made of a disk that had just been put back. | A start on that disk gets the same allowance: [core-64](../bugs/core/core-64-the-observer-and-earlier-take-ups.md). |
| The simulator: a mirror is kept beside damage only after three injected errors | A full disk counts as one of them, but only if it has failed a mirror since the host last started. | It fails a mirror just as an error does: core-64. |
| `TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent`, an expected failure | Moved from package `raft` to `replica`, with the same demand and the same minute. The log is now unreadable, where its messages were held. | It is `replica` that makes a damaged leader resign. In the old test that leader led for ever, unlike in the seeds that found the bug. |
| `TestAReplicaThatHasCommittedWhatItsGroupGaveUpAnswersNoRead` | Both disks are copied before either host restarts. | The second copy could have a note of the first host's next run, and the vouching was then rightly refused: 4 of 40 processes failed on busy cores, with three runs each. |
