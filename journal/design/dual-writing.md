# Writing to both backends

**The problem.** The mirror trailed the acknowledgement by up to a tenth of a second. So after any crash of a busy host the old program found it incomplete, which is
the one case that the way back exists for. And the week of dual-writing had the worst p99, because verification reread five seconds of entries in one pass.

**What was built.** A mirror that has caught up is attached. The writer hands each batch to it on another goroutine while the authority syncs, waits for both, and writes
the mark. The mark names the pair of instances that have the batch. [docs/storage.md](../../docs/concepts/upgrades.md#switching-the-backend) has the rest, and [the results](../results/migration.md) the figures.

## Choices
None of the alternatives below was built. They were rejected on the arguments given, so they have no figures.

**How the old program knows that the mirror is complete.**
- By the mirror's sync number alone. The model refutes it: a batch can arrive after the writer has given up on it.
- By a checksum of the whole store in the mark. A cut or a compaction would have to take entries out of that sum, and so read them on the write path.
- **By reading each batch back before the acknowledgement, and a word in the mark.** Chosen. The comparison runs beside the authority's sync. The device is read later, or at the take-up.

**Who syncs the mirror.** We first meant to let `Sync` overlap `Apply`, which changes the contract of every backend. One lock does as well: a batch that finds the mirror syncing waits
beside the authority's own sync. Pebble's backend allows the overlap anyway.

**When a mirror is slow.** One fixed patience is either too short for a hiccup, which then closes the way back, or lets a mirror that is always slow cost every write that much. So the
writer has a credit of 250 ms, which it earns back while it is not waiting. Waits of under a millisecond are free, or a fast authority would detach every mirror at full load.

**Snapshots.** A state must not reach the mirror before the snapshot that it names. Chasing snapshots needed a gate that refused new ones before a switch, and let one stuck snapshot
block it. Now the writer of a snapshot links or copies it as it finishes. The gate, and the rule that made snapshots wait for the mirror on a short disk, are gone.

**Reading from the device.** After a switch the former authority is read again, since it had been compared from the page cache. Pebble is flushed before each pass, since its newest entries
are in its memtables. That lengthens the hold by a flush, which we took over switching to entries that nobody had read from the device.

## What the model found
`spec/switch.pml` was extended after the store was written, and before the store's tests had run. It found two holes at once.

- A mirror that was a batch ahead at a crash kept that sync number on the device. The authority gave the number to another batch, and a power loss that spared the mark brought the first one back as complete.
- `VERIFIED` was to be trusted if the mirror still had the last entry that it names, so that the writer need never rewrite it. But a copy can put that very entry back, wrongly. The file is now rewritten before a copy.

Three other failures were the model's own. Its bounds went down from 4 and 6 writes to 3 and 4, since it has about twenty times the states.

## What the tests found
All were windows in which status called the way back open, or a start left it closed: the status spoke before the mark did; a start wrote `STORE` before the mirror had its last batch; and a start
waited for a compaction before it attached. A take-up had also stopped reading copied snapshots.

## What an attack found
Someone who had only the documents and the code brought back seventeen failing tests. Most had one of five causes.

- **Only entries were read from the device.** Votes were compared from flat's memory, so a switch back could lose them, and so could entries that flat had moved. Before a switch a backend now rereads what its next start would.
- **A start left the mirror without a witness** for a few steps, or for good if the new backend was on another disk. The clean stop's flag now lasts until the mark is written.
- **A slow or hung mirror was still given snapshots,** which it could not delete, and a start waited for a Pebble that the host had fled from.
- **A mirror without room** could use up the reserve at a start, or wait for ever for room that only its own deletion could give.
- **Every failed read was a mismatch,** also one for want of a file descriptor.

Three were left, and are mended below or in [Pebble's entry](pebble-keys.md). It also measured that a read from Pebble takes 19 ms once a memtable has 35,000 range deletions, which [does not happen at the load that Afloat is designed for](pebble-keys.md). One test failed for another reason than it meant to, since the entries had been verified before their sector was lost; it now loses them first.

## The batch that a kill interrupts
Two of those three were in the moment when the mirror has a batch that was not yet acknowledged.

- **It was stored wrongly, and never read back.** Refusing every mirror that is ahead of the mark would close the way back after ordinary crashes, and the old program cannot drop a batch without knowing what it was.
  So the ranges that the batch leaves, and one checksum of them, are first written beside the mark. That is one more write to a tmpfs, on the mirror's goroutine while the authority syncs.
- **It had compacted a log that the authority still had,** so the next start copied that log again, and a second kill left no way back. We had bounded that copy at 64 MiB. Now only appends may reach the mirror
  before the authority has synced them, the start has at most one batch to make up for, and the bound is gone. Votes and compactions wait for the mirror after the sync, instead of beside it.

A second attack found three faults in that note. The batch by which a start takes one back had none, so there are now two files, for odd and even sync numbers. A start that gave the store a new id went on writing the old id's file.
And a full runtime folder stopped a rollback, so a note that cannot be written is now only removed.

## What it cost
An aged host migrates in 12 to 19 s in a rollout, against 52 at 65a2d14, and in 40 to 53 s from a long log, against 87. The first switch holds writes for 20 to 31 ms, against 4. `internal/store` grew from 7,381 lines to about 8,300.

Going back just after a switch and a power loss took 15 to 18 s, against 1.4. [Shorter logs](short-logs.md) have since changed these figures.

## Wrong guesses
- **That the store would get shorter.** The queue of entries, the gate and the proof by `VERIFIED` went. But a mirror that can be detached must still catch up, so the reconciler stayed, and attaching,
  reading back and sending snapshots are new.
- That a mirror could be attached as soon as it had everything. What it was found with after a crash has not been compared, and must be first.
