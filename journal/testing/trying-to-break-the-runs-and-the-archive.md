# Trying to break the kit's runs and the archive

A tester who had written none of the code read it and tried it for a quarter of an hour, on four cores. No write was lost, and no answer was wrong.
The scripts and the two throwaway tests are not in the tree. No existing test was changed.

## The kit's storage

- **Read:** package `sorted`, the state's shelves, commits, merges, write-backs, views, filters, ids, moves, cuts and migrations, and the codec. No fault showed.
- **A machine against its twin,** 132 seeds of about 6,000 entries, and 12 more under the race detector. One had 1 to 256 KiB of cache, and the other 256 MiB. Commands put, deleted, scanned and refused, and some came twice.
  Between them came two migrations, cuts, syncs, restores and simulated power losses, with queries beside `Apply`. Results, queries, captures and snapshots were equal, nothing synced was lost, and each early key was visited once by each migration, in order.
- **The codec against the library,** on 20,000 random types with tags, five values each. The bytes were equal, and so was all that a shape read.
- **A migration on real processes,** over 100,000 keys and beside transfers, with 34 splits and as many kills. Every fourth kill took all three hosts. Each key was visited once, and no cut on the way showed one visited twice.
  A restore from the archive at two thirds of the migration finished it, again with one visit for each key.
  A first run left 2,450 keys unvisited. Its `afloat init` had committed at once, so the migration ran while the keys were being made, and may miss those. The second run used `--no-commit`.

## The archive, from its page

`examples/payments` ran as three or five processes, with a folder as the store. Sixteen clients noted when each transfer was sent and acknowledged.
After each restore, every balance had to fit one instant of that record, two old ids of each client had to be remembered, and the audit had to give 0.

| tried | result |
|---|---|
| Kills of hosts, of all hosts, of the archiver and of the standby, with a commit and a rotation of keys | Four restores by time and a promotion were right. The two splits were refused, since one host of five was down. |
| Two archivers, eight splits, a frozen host, and a host's state folder old or missing | Each restorable cut that was tried was right. `--cut` refused those without snapshots. |
| A cut every 300 ms and `--keep 3s`, a kill every 2.5 s, three deleted runs, three splits, a frozen standby and a wrong bit in its folder | Ten restores during the load, the promotion and the old fleet were right. |
| A missing object, a missing cut, a short cut, a wrong bit, a wrong key, a time too early or without a zone | Each was refused, with its cause. |
| All hosts put back on older copies and written past the archive's end, five times | The guess was that two histories would share an index and a term. They did not, since such an election skips terms. The archive began again from snapshots, and restored the new history. |

## Where the page was not enough

The page now says each of these. The second and third are also in [the known issues](../../docs/reference/known-issues.md).

1. What to do when the check finds damage. The archiver goes on adding cuts that need the lost object.
2. A promotion needs the archive and a sound last cut, even if the standby has everything. The page did not say where the archive should lie.
3. A promotion without `--program` fences the archive, and only then fails. A second run with the program succeeded.
4. A standby that starts before the archiver has made its folder exits with status 1.

## Not tried

S3, a full disk, real power loss, a rollout between two builds, a forced recovery, and states beyond 100,000 keys.
