# storage-85: a start ended the witness of a way back on another disk

**Who found it.** An independent test with power cuts; it was what [storage-54](storage-54-load-cost-the-way-back.md) had left.

**How it showed.** With its flat files under `--into`, a host lost its power just after a restart. The old program refused to go back, though the mirror had every write.

**The cause.** `WITNESS` counts only for the boot that it names. A start does not open a mirror on another disk, which may hang, and so did not renew the file.

**The fix** (`carryWitness`). If the witness stands, and the mark or a clean stop shows that the mirror has the authority's very last batch, the start writes it again for its own boot. That needs only the authority's disk.
The writer removes it, as always, before it acknowledges a batch that the mirror has not synced.

**The tests.** `TestTheOldProgramGoesBackToAnotherDiskAfterAPowerLossJustAfterAStart` was an expected failure, and is unchanged. `TestAWitnessThatAStartCarriesOverVouchesForNothingThatTheMirrorLacks` kills the host at each step of a write first.

**The cost.** Two more syncs in such a start.

**What is left.** A start after a reboot, or after a kill in the midst of a batch, has a batch that the mirror may lack. A follower can acknowledge that without writing, so the witness must lapse until the mirror is attached. Status calls the way back narrowed for that moment.
