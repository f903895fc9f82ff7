# The way back, when the new backend is the problem

## The problem
Going back meant reconciling the mirror with the authority, so it needed the new release and a sound Pebble: the two things whose failure is the reason to go
back. The mirror alone was no use. Its states ran ahead of their snapshots, and under load it held 63 of 1,029 MB of them. And its verification had read the page cache.

## A mirror that is always whole
One rule was enough: a group's new state waits for its snapshot, and the old snapshot waits for that state to be synced. A state may still describe more log than the
mirror has. To write exact states would take the store knowing which entries change membership, or batches as large as a whole log. Trimming the description once, when
the mirror is taken up, takes five lines.

## When may it count?
Only if it holds every acknowledged write. The options were:

1. *Sync both backends before each acknowledgement.* See [acknowledging on the authority alone](authority-alone.md).
2. *Always stale.* Safe, but a clean stop of every host, followed by a new program that will not start, would leave no voter.
3. *As it is when that can be proved, and otherwise stale.* Chosen. A clean stop finishes and verifies the mirror, and so does a second without writes.

A stale replica is not harmless by itself. It keeps every entry whose term matches the leader's, so one that was copied wrongly would be applied. P4 would then have
a hole. The mirror is therefore cut back to what was verified; `TAKE_UP_UNVERIFIED` in [the model](../../test/spec/README.md) is the version without that.

## Keeping verdicts across restarts
[mirror.md](mirror.md) chose not to, since a stopped store is when files get edited. That cost 26 to 32 s after each restart, and leaves a release that cannot read the authority with
nothing to go by. Now a file of a few tens of KB holds them. What answers the old worry: [each switch reads the mirror again](../bugs/storage/storage-9-a-switch-reads-again.md), records are always compared
afresh, and the scrub reads the rest. The file is rewritten before a cut that it would outlive. Comparing terms would not do: a cut can be undone by the same entries, copied wrongly.

## Reading from the device
`O_DIRECT` for the mirror's reads would cost a trip to the disk for each small entry, and bolt does its own I/O. Emptying the cache of the mirror's folder before each pass would open
every file, also while the writer is held. So the folder is emptied once, between closing and opening it, and after that each file as the mirror syncs it.

## A checksum that can be reported
Ranges are verified hours apart, and the log loses both ends meanwhile, so no running hash covers it. A checksum of the records alone would be the same for different entries.
The exclusive or of the entries' SHA-256s can be kept by range, and an offline `store verify` gets the same value by reading. It guards against accidents, not against an attacker.

**What failed.** It first covered the log behind the snapshot. Each trim of that log cost up to 4 MiB of reading again, for each group. Going back after a power loss
took 37 s, and without them 2.1 (Pebble's layout changed between the two runs as well). Those entries are still compared, but are no longer in the reported checksum.

## What a second reader found

Random histories of migrations, rollbacks, power losses and full disks lost nothing. Reading the code for what happens *after* a first failure found more:

- A rollback deleted a mirror that had failed one write, as a running host does. With a damaged authority that left nothing to take up. It now reads the whole authority first.
- A rollback waited a minute for a repair, though a stopped store has no replica to make one.
- Pebble's present log could hold an entry that had rotted and been repaired, and the next start then refused the store. Flat already had a rule for that.
- Pebble compacted between `Open` and `Run`, when a write cannot wait for room. That had shown only as a test that failed under load.
- A former mirror on a dead disk counted for ever as room about to be freed, and stood in the way of deleting any other.
