# fleet-45: status offered no vouching when the lost hosts of a cut-off recovery returned after a reboot

**Found by** an independent attack on the fix of [fleet-30](fleet-30-a-rerun-undoes-later-writes.md), on real processes.

**How it showed.** Every host was up, and the group was down. Status did not mention `host vouch`, which mends it, and a notice advised moving folders away.

**The cause.** Status took the group's voters from the survivor, which has only itself, and took its old peers for strangers.

**The fix.** It passes over a survivor that is on no record, for both.

**The test.** `TestStatusOffersAVouchingToAbandonARecovery` failed without the fix. The fix costs nothing.
