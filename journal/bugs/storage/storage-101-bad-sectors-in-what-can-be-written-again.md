# storage-101: a bad sector in a file that could be written again took the host out

**Who found it.** A tester of storage, with a device whose sector gives EIO until it is written.

**How it showed.** A bad sector in `SYNCED` or in Pebble's options stopped the host, or refused every start. One in a table led to a salvage, although the table had a sound duplicate. One in a run of entries that a new leader cut made Pebble refuse the batch, whose copy then failed every start.

**The causes.** To write part of a page the kernel first reads it, so a repair in place failed. And a start tried its repairs only after a wrong checksum, not after EIO. The simulated disk let a partial write succeed, so no sweep saw the first cause.

**The fix.** `disk.Overwrite` cuts the last page off if the write gives EIO, and writes it afresh. Replacing the file by a rename was proposed, but `SYNCED` is written for each batch and through an open descriptor. A start now makes its second attempt after EIO too, with reads that are repeated, and a backend takes `disk.ErrLasting` for damage. In format 1 a lost `SYNCED` may have been the only evidence of the last batch, so `TrustDisk` does not apply to that start. After `Sim.ReadToWrite`, the simulated disk fails a partial write of a bad sector. That is not its default, since the end of a log that is being written is cached, and the simulator has a script that relies on that. The sweeps of damage do not use it yet.

A second tester found two more. A bad sector in the rollback mirror's `SYNCED` kept the old program from rolling back, while status called the way back open; a mirror now opens without that file too. And one in the copy of an old batch stopped the running host; copies are now written in whole pages.

**What is left.** The running host still stops at the refused batch, and serves again after its restart. A bad sector in Pebble's open manifest, or in its options while the host is down, still costs a restart or a salvage.

**The cost.** Each read of a bad sector takes a start one second. A backend that was opened in the second attempt goes on repeating failed reads.

**The tests.** `internal/store/bad_sector_test.go`.
