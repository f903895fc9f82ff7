# A salvage cannot keep an entry once the evidence of its history is gone

**What was fixed.** The writer struck a group out of `EPOCHS` before a forced recovery, for the rest of the run. One damaged sector elsewhere then cost that group its entries beside any new snapshot.
The writer now lists the new epoch. A recovery is the only way in which a sole copy changes its history, and it always raises the epoch, so the file names one history.
`TestASalvageKeepsTheEntriesBesideASnapshotOfAGroupThatWasRecoveredInThatRun` fails without that, on flat and on Pebble. No format changed, and 4e5f285d reads the file with the same meaning.

**What is left.** An entry has an index and a term, and no incarnation. Its bytes are frozen in both backends, since 4e5f285d must read them. A recovered history can repeat an index and a term with another command. Take two runs:

1. Group G has state S. A batch of another group is written, then entry (7, 3) of G, and G finishes a snapshot.
2. Group G has state S. G finishes the snapshot of a recovery, a batch replaces S with the recovered state, and entry (7, 3) of the new history is written.

Destroy the middle batch in both. The backend's files are then the same. To keep the entry is right in run 1. In run 2 it applies a payment of one history to the state of another, which is a wrong answer.
Only evidence outside the damage tells the runs apart, and any evidence can be missing:

| the evidence | is missing if |
|---|---|
| `EPOCHS` | it is damaged as well as the log; the disk had no room for it, and a full disk must not stop a host; or the last run was of an earlier build, which deletes it at a recovery or never wrote it |
| `EPOCHS`, for the history before a recovery | the host died between listing the new epoch and storing the recovered state. The file cannot be written in one step with the log, and the other order would join two histories. The entries are of the history that the operator had just ordered to be replaced. |
| a state of a recovered group from before the entry | a second place is damaged, such as flat's index |
| the table of Pebble that erased the earlier history | its duplicate is damaged too, or the disk had no room for one |

A further copy would only add one more place to this table.

**The default is safe.** Nothing is deleted or served short in silence. The damaged files stay in `set-aside/`, the log names each group and its last entry kept, and every replica is stale. A sole copy serves again only after the operator's `afloat group recover`.
