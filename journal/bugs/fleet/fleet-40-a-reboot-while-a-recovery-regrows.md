# fleet-40: after one reboot in a restore, status forbade the only way on

**Found by** an independent test of the operator's tools, with a true power loss.

**How it showed.** The host that had just become a recovered group's second voter lost power, and returned. The group was down, and `group recover` and `repair` refused.
Status offered a vouching only "if the disks were not restored from a backup", which they just had been.

**The cause.** A group of one or two voters [stops at any reboot](../../limits/impossible-reboot-with-none-to-spare.md), and a recovery passes through both. The advice did not say since when the disk must be unchanged.

**The fix** is of the advice alone: "since they last ran". The page on backups has the step. `TestARecoveryThatARebootHasStoppedIsFinishedAsStatusAdvises` follows it.

**Still open.** The group waits for the operator (`TestARecoveredGroupServesAfterItsSecondVoterHasRebooted`, expected to fail).
To copy all learners before any gets a vote was rejected. It shortens the time with two voters only by lengthening that with one, in which a write is on a single disk.
