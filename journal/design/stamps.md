# Stamps: whose files are these?

## The problem
A state machine with its own disk told Afloat only an index, and was believed. Indexes repeat after a recovery or a restore. One host skipped 41 of 100 acknowledged transfers after a restore from backups, while status
was healthy. The one guard, which deleted the files of a replica whose log was empty, destroyed the last copy of a state. A corrupt file was reopened for ever, and a machine that had no write never learned that the level had risen.

## Options
1. **Keep the index, and store the rest in Afloat's store.** The store and the files are restored separately, which is the very problem.
2. **Put the store's id in the stamp**, so that files count only beside the store that made them. It is simple, but files could then never be copied from a sound host to one that needs them, and a lost store would cost its files too.
3. **Name the history and the entry.** Chosen: cluster, group, incarnation, term, index, level and a checksum, in 46 opaque bytes. Outside a recovery a machine is given only committed entries, so any files of the right history are a prefix of the log.

## Decisions
- **Afloat deletes files only when the group removes the host.** All else goes through `Kind.SetAside`, which is required with `Open`. It needs no open machine, since damaged files cannot be opened.
- **The stamp is checked three times.** Its history is checked on opening, its term when the log reaches its index, and its index against a ReadIndex that is asked after opening. The last two matter only when an operator has
  vouched for old disks, which forks a history without a new incarnation. Linearizable reads wait for them.
- **Files that are ahead of the log are believed in a recovery, unless the store was imported.** Two outside tests wanted opposite things here. After a power loss the files hold acknowledged writes that the log lacks. After a restore they hold the
  very writes that the operator wants to undo. The record that tells these apart is the standing: an imported replica is stale. When the files are believed, the session table does not know what they hold, so it refuses older retries.
- **The level comes through `Sync`**, at the entry that raises it. A new callback would have needed its own rule about durability.
- **A kind with `Open` is founded on the proposer's unstamped files.** Giving every founder the same files is what an adopter tries first, so that is made right. It costs each such group one small snapshot and a `Restore`.
  If the group began empty under a kind without `Open`, there is nothing to restore, so unstamped files are set aside. They were at first believed, and one replica read 1003 where its peers read 3.

## Tentative stamps
We first held that every stamp names a committed entry, and a leader and `Peek` both relied on that. But a recovery applies its whole log, and can be cut off before the new incarnation is stored.
The stamps of entries that only a recovery counts as committed now have the top bit of their term set. Files with such a stamp are set aside when they are next opened, and a recovery first stores a full snapshot, so that they can be made again.

Our first mend kept those files, and distrusted them in the two places that we knew of. A second attack found two more within minutes: a leader with such files and a thin snapshot could never commit, and a second
recovery preferred them to its own log, which lost an acknowledged write. Files that are half believed need a rule at each use. Files that are never believed need one, and cost a rare operation a second snapshot.
[The entry on founding](founding.md#what-an-attack-on-recovery-found) has the other option, and why it lost.

## A query beside a failed Apply
We first meant to set a flag when `Apply` fails, and have queries check it. That cannot work: `Apply` lets go of the application's lock before it returns its error. So an answer waits for the batch that ran beside it. A linearizable
read that arrives during a batch waited for it already, so only `Peek` and earlier reads pay.
