# fixes2-5: a store on a mounted volume was refused for a missing volume above it

**Who found it.** [The tester of the fixes](../../testing/testers-of-0.1.0/fixes2.md), as a lead.

**How it showed.** `/etc/fstab` listed `/mnt` and `/mnt/data`, and only the second was mounted. A store there was refused.

**The cause.** [losses-10](losses-10-stores-beneath-a-missing-volume.md) asked for every entry above the store.

**The fix.** Only the deepest entry counts, since that volume holds the store.

**The test.** `TestOnlyTheDeepestVolumeAboveAStoreMustBeMounted`.
