# Modelling seats before building them

**The problem.** The rule of seats came with a model of a fixed membership, without reads, snapshots, founding or `Recover`.
It was extended to those while the engine was written. [spec/README.md](../../test/spec/README.md) has the bounds and the results.
With the additions switched off, nine searches visit exactly as many states as the first model did.

**Why Go, and two models.** Healing is checked by running a whole election and refill from each state, which a program does easily.
Founding needs none of the log's detail, so it has a small model of its own. `standing.pml` stays: it is still true, and alone tries the clauses on votes.

**What the first design got wrong.** The first three were found by hand while the model was written, and the search confirmed them.

| first design | what happens | found within | now |
|---|---|---:|---|
| A replica that its own log makes stale does not campaign | Of two voters, the leader appends its own removal, and restarts. It has the longer log and no record, and the other needs its vote. | 500 states | It campaigns by its durable standing, and does not count itself. |
| A stale blank replica takes entries | A deleted founder gets a late invitation and index 2. It answers "exists" for ever, and cannot lead. | 1,000 states | It waits until index 2 is committed. |
| Nothing said that an answer names its attempt | A late "absent" has the blank replicas of a live founding deleted. | 6,000 states | Answers name the incarnation. |
| `Recover` takes a peer with a newer log at its word | A deposed leader's uncommitted Rejoin makes a voter look stale, so it recovers without a committed write, though the survivors could elect. | 9 of 5,000 schedules of five voters | It refuses if a newer log answers. |

The simulator found a fifth, which the model then lacked the acceptance to see: a founder on the disk beneath its volume says "absent", and
proven blank replicas are deleted. They now go only if every founder answers from an accepted store (`DELETE_UNACCEPTED`).

**What was left as it is,** at first. [A later reader](changed-checks.md#six-checks-of-the-model) had some of it mended, and listed the rest as failures.
- A byte copy that starts between a vouching and its Rejoin can lose a write (2 of 100,000 schedules): the vouched original returns, and counts
  as proven. An operator's word has no position in the log, so this became an assumption.
- A learner with the newest log can block an election (1 of 200,000 schedules), and a vouching may need repeating (2 of 2 million).
  Neither loses anything, and each remedy would add a rule to the engine.

**A vouching that takes a record** ([the rule](../design/seats.md#a-vouching-takes-a-record-as-its-proof)) was modelled while it was built, and ended the assumption about copies that start later.
The old rule is the variant `VOUCHING_IS_A_FLAG`. Three drafts of the new one were refuted.

| draft | what happens | variant |
|---|---|---|
| A second vouching may always move the proof back | A leader keeps the later ticket, and never appends the Rejoin that the replica needs. Healing had passed, since it always held a new election. It now also tries a leader that stays in office. | `MOVES_BACK_WHEN_LED` |
| No Rejoin follows a vouching | The original of a store that was moved keeps a valid ticket, and a write is lost. **The model missed this,** and a test by hand found it: nobody could vouch for a copy. A host may now move to one. | `NO_REJOIN_AFTER_VOUCHING` |
| A Rejoin follows every vouching | A healthy replica is unproven until it has taken that ticket, so one more failure stops a group that has lost no mark (425 of 50,000 schedules). | `FLAGS_THE_PROVEN` |

Random schedules then showed when a moved original is harmless. That its copy has rejoined is not enough: every other store must know, even one that has since been replaced, and a sole voter asks nobody.

Healing no longer needs the leader's probes, or a repeated vouching, so the model lost both and allows more schedules. The one random schedule in 200,000 that showed
why a learner must campaign is no longer drawn, and a short script shows the same.

**Wrong guesses.**
- That deleting blank replicas only on the word of accepted stores rules out a second incarnation, however many volumes are missing. Answers are
  given at different times, and a replica that has said "blank" may still vote and take index 2 in a later term. Two founders that change disks suffice,
  and one can leave the founding stuck. That clause is a complete mend only while the earlier founding holds no election.
- That dropping a removed host's record is only tidy. If it is kept, a host that is added again is promoted on a seat that it then deletes (36 of 20,000 schedules stick).
- That `Recover`'s count of voters could be exact. It is for three voters that never change. Otherwise the model asks only that no committed entry is given up needlessly.
- Three "second leaders" in 2.5 million schedules were the model's own fault: a snapshot gave a candidate the log that it had taken from a leader meanwhile.
