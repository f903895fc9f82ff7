# A second reading of flows, stragglers and saves

The reader, a model, wrote none of these changes since 7998b790. It looked for a loss, a wrong answer, or a group below its quorum, and found none. Its tests were throwaway ones, and are not in the tree.

## Admission by flows

Read: `flow.go`, `admission.go`, `propose.go`, the sending half of `forward.go`, and the adapter's pipeline. A write is refused only while it is held, and the refusal is taken back if an earlier attempt may have run.
A small write can now overtake a large one. `Submit` promises no order, and the adapter numbers its commands. The door's own ordering was not read.
A wrong guess: a group that is refused for the shard's memory and then falls asleep would refuse for ever. The patrol advances it.

Run ten times, on the fake clock: 18,000 writes of 100 bytes, 40 KiB and 600 KiB through three hosts, to a slow state machine, with a host cut off six times. About 32,000 of the 180,000 were refused, and none of those ran.
Each acknowledged write ran once, none of unknown outcome ran twice, and every host took large writes afterwards.

## Stragglers

Read: `crew.go`, the waves in `rollout.go`, the change to `plan.go`, and the check that a host can be spared.

Run with 33 hosts in one process, under writes, where one start in eleven takes 4 s. The driver was killed at a random event of a wave that had begun while a straggler was down, and another resumed.
In ten runs no host restarted while a peer was away, each restarted once, and every count was right.

A driver of 4e5f285d resumes the begun waves in reverse order. Seven more runs had that one line of `plan.go` put back; the old program itself was not run. They passed too, since each host checks for itself that it can be spared.
But the straggler's peer then goes first, so two replicas of a group can be on the new build before either has been compared. That is in [the known failures](../../docs/reference/known-issues.md).

## Saving the log and its copy

Read: `beside.go`, `copies.go`, `disk/save*.go`, each layer that has `Beneath`, and the writes of both backends. A write is made again only if nothing has been synced, and a failed sync is final.

Run 24 times: a real process with one host and one writer on ext4, on each backend, with `strace` failing a `pwrite64`, `fdatasync` or `sync_file_range` by `EIO` or `ENOSPC`. Eleven of the first failures fell on the anchor or the mark.
Nothing was acknowledged after a failed sync, a failed wait for the copy, or a write's `EIO`. Writes went on only after a write that found the disk full, or a failed hint to start the write-back. Each restart had all acknowledged writes.
No power was cut and no mirror was attached, so this does not test that one flush serves two files.

## Restores and preloading

Read, and not run: `restore_reads.go`, `Preload`, and Pebble's `ShortLogs`. A restore stands for the switch's reading only once its SHA-256 has matched, and only for a file that both backends share.
Preloaded entries pass the same checks as any read, and are taken only if they end where the log does.
