# storage-32: the second migration of an idle store had no witness

**How it showed.** A store switched back to flat files, dropped its mirror, and migrated again, with no write or restart in between. Status said that the way back was synced, but after a power loss the old program refused. Nothing was lost.

**The cause.** Only a write cleared the note in memory of which mirror is witnessed. It still named the flat files, so no `WITNESS` was written for the new authority.

**The fix** (`store/mirror.go`). Closing a mirror clears that note too.

**The test.** `TestASecondMigrationOfAnIdleStoreGetsAWitnessOfItsOwn` was refused without the fix, and goes back with every write now.

**The cost.** None.

**Attack.** Someone else ran 400 random stories of switches, drops, other volumes, writes, detachments and kills, and cut the power after each step. The old release went back 5,131 times, always with every write, and never refused while status promised a witness.
