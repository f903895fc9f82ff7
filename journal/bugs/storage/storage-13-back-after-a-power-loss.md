# storage-13: after a power loss, the old program could not go back

**How it showed.** The old program refused, even on a host that had long been idle. After a blackout, a fleet whose new program cannot read Pebble could go back only by losing writes.

**The cause.** Only the mark in tmpfs said that the mirror was complete, and the mirror was not synced for each batch.

**The model came first** (`spec/switch.pml`). It refutes the obvious fix, a second sync and a flag (`WITNESS_WITHOUT_NOTE`): the last batch can reach the device wrongly, and the power fail before it is read back.
The old program would then take up a wrong entry, where it used to refuse. It also refuted a first draft, in which a mirror that was attached again took a batch without a note under the old flag.

**The fix** (`store/witness.go`). An attached way back is synced for each batch, and the file `WITNESS` says so. The writer durably removes that before it acknowledges a batch which the mirror has not synced, and stops if it cannot.
The note of what a batch should leave is synced before the mirror is given it, and a take-up demands that the mirror match the note of its own sync number.
The file names the boot, so a start of an earlier build, which does not know it, ends it too. A start renews it before it takes a write.

**The tests.** `back_after_power_loss_test.go` cuts the power at every step, and again at every step of the next start. Without the fix the old program refuses. With it the flat files hold what was saved.
The rig's stage `old-alone` does it on real disks under load. Three planted bugs (`dual-witness*`) are caught. [Six checks were changed](../../testing/changed-checks.md#the-way-back-after-a-power-loss).

**The cost** lasts from the switch to the commit: three syncs for each batch in place of one, two of them in a row. One host with 8 groups, on three cores of a busy VM and its ext4 disk, two runs of each:

| | before | after |
|---|---|---|
| p50, `afloat bench --rate 1000 --sizes 1KiB --mix set=1 --for 8s` | 1.4 and 1.5 ms | 2.2 and 2.4 ms |
| p99 of the same | 3.6 and 4.8 ms | 7.1 and 7.8 ms |
| writes a second, `redis-benchmark -c 16 -t set -d 1000` | 8,100 and 8,300 | 4,200 and 4,200 |

The mirror was never detached. A disk with a quota of operations was not measured, and will feel it more. Earlier builds ignore the three new files.

**On two volumes** there was at first no witness, since the writer could not remove one from a disk that hangs with the mirror (`TestTheOldProgramGoesBackAfterAPowerLossFromAnotherFolder` was refused). It now lies beside the authority, with its notes.
So the writer needs no other disk, and a mirror whose volume is put back matches no note (`witness_elsewhere_test.go`). Put back by one batch, or to before a switch back, it still does, and only `REACHED` beside the authority shows that, which may lag by a second. Failing that it is an old disk like any other. Such a host now pays the three syncs too.
If the mirror's disk is too slow for that, it does without a witness for an hour, so that it stays attached.

**What is left.** Without a witness the old program refuses after a power loss, and changes nothing. That is so for a moment after the mirror is attached, and while the file cannot be written. Some such moment must lie between a detached mirror and a witnessed one.
Status used to call the way back open meanwhile. It now has `mirror_unsynced`, and calls it narrowed (`TestTheOldProgramGoesBackAfterAPowerLossWheneverStatusSaysThatItCan`).
The limit itself is `TestTheOldProgramGoesBackAfterAPowerLossWheneverTheMirrorWasAttached`, which is expected to fail.

**Attack.** Someone else found these flaws, and mended them. Each test is in `witness_corners_test.go`, and failed before.
- **Saved writes were lost.** A stale take-up, as an earlier build must make after a power loss, died before it replaced `STORE`. The next rollback found the witness, took up the cut logs as complete, and did not keep Pebble.
  A witness now vouches for no mirror whose replicas are all stale (`TestAMirrorThatAnUnfinishedStaleTakeUpHasCutIsNotComplete`). So a host that really is all stale needs the new program, or `--allow-stale`.
- A start that died after it had lowered standings left the authority two batches ahead. After the take-up that passed for a newer disk, and every replica was stale with no undo.
  A start now attaches the mirror first (`TestAStartThatDiesAfterAPowerLossDoesNotMakeTheFormerAuthorityLookNewer`). One that cannot attach it still gets two ahead,
  so the first start after a take-up allows for that while the witness stands (`TestAStartThatCannotAttachTheMirrorAndDiesDoesNotMakeTheFormerAuthorityLookNewer`). To remove the witness first would close the way back from a backend that fails that very write.
- With syncs of 125 ms and steady writes the mirror never stayed attached, since the three syncs that begin a witness used up the writer's patience each time. So even a kill closed the old program's way back.
  The writer now allows for them (`TestBeginningAWitnessDoesNotDetachTheMirrorOnASlowDisk`), so a hung mirror that has no witness yet may hold one write for six more syncs.
- A witness that was begun just after a wrong batch overwrote that batch's note, while an earlier witness stood (`TestBeginningAWitnessDoesNotVouchForAWrongBatch`).

It held against some 8,700 take-ups after power losses on the simulated disk, beside a running writer, stalls, failing notes, pauses, verifications and switches both ways.
The model has no lowering of standings, no kept backend and no time, so it could show none of the four.
Two syncs side by side would be as sound if flat stored the note in its batch's own frame, which changes its format. To sync the note at the same time as the batch would be sound too, but would refuse after some power losses. Neither was tried.

**A second attack**, on those four mends, found one flaw. Since a start attaches the mirror first, only a witness synced the lowered standings in it. Without one, after a clean stop and a reboot, `STORE` said that both backends had that batch.
A power loss just then had the next start give up a sound mirror as a mismatch. The start now syncs it first (`TestAPowerLossInAStartWithoutAWitnessDoesNotMakeTheMirrorLookWrong`, which failed before).
In some 5,000 starts that were cut short, with a failed write at each step, no rebooted disk came out proven, and no old one better than stale.
Real hosts were moved between this build and ea7e7c7 under a counting load, with paused mirrors, a second folder, lost marks and the rollbacks of all four programs. No write was lost, and no stale mirror was taken for complete.

**A third attack**, on two volumes, found two flaws. Both tests are in `witness_elsewhere_test.go`, and failed before.
- A mirror whose volume was put back by one batch, or to before a switch back, was taken up as complete, and the other volume's last writes were not always kept. It is now held to `REACHED` as well.
- The first start after a take-up looked for the witness beside the wrong backend. So on two volumes, a start that had died before made every replica stale.

In 2,500 random histories of writes, switches, detachments and starts on up to three volumes, each volume was then put back alone to each of several times, with and without a reboot. No replica that lacked a write came out proven.
The power cuts of `tools/powercut` passed on ext4 and xfs.
Another reader asked whether `REACHED` can now close a sound way back. Its number is taken only after the witness has been made true for that batch. With the file kept current, the old release went back after a power loss at every step, also after a restart, a switch there and back, and an undone take-up.
