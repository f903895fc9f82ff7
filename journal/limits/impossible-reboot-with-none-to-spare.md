# A replica reboots while its group has none to spare

**What happens.** Of three voters, C is down. B reboots, and is back at once on a sound disk. It has lost its mark, so it is unproven, and A and B serve nothing until C returns or an operator vouches for B.
A group of one or two voters stops so at any reboot.

**The risk.** No data is at risk, but the group is down until somebody acts. That breaks promise 9, since only one replica is still away. Status names the command.

**The argument.** Suppose that A was cut off, B and C went on, and B was then put back to its disk of before. A and B have the same bytes as after the honest reboot, and hear the same. Only C knows better.
So a rule that serves in the one case loses a write in the other, and promise 14 comes first.

**What was tried against it,** by someone who had not written it.
- *A's memory of B.* It ends where A was cut off, and B's disk agrees with it.
- *Telling A of each promise before B makes it.* Then B and C could not go on when A dies.
- *A short absence.* No time is too short for an election and a write, and the rule would rest on a clock.
- *A note on B's disk that it stopped in good order.* The old disk may have that note too.
- *Moving the mark.* This is safe, for a reboot in good order, but see below. Once B has synced its last batch, it deletes its mark, and only then hands it to A, which keeps it in memory and gives it back once.
  The mark is never in two places, and no restore of B's disk brings it back. B cannot be proven without it, unless by a Rejoin or a vouching, which change its ticket. So a disk that reaches that mark is as good as after a restart of the process.

**Verdict.** After a crash of the machine or a loss of power it cannot be mended (`TestTwoOfThreeServeAfterOneOfThemHasLostItsPower`).

**Nor can it for a reboot in good order, unless the host is told of the reboot** (`TestTwoOfThreeServeAfterOneOfThemHasRebootedInGoodOrder`). C is down, and B stops. It cannot know which of two runs follows.
1. B reboots. Promise 9 wants A and B to serve.
2. A is cut off, C returns, and B is merely restarted. Promise 9 wants B and C to serve, as they do today, and they save a write. Then C dies, B is put back to its disk as of that stop, and reboots. Promise 14 forbids A and B to serve.

Whatever B does at its stop, on its disk or with A, it does in both. In the second A hears nothing more, and B's disk and memory are put back, so both runs end with the same bytes at A and B.
A rule that serves in the first must therefore lose the write in the second, or else keep B and C from serving there. Moving the mark does the last: it trades one breach of promise 9 for another, for all of B's groups, and needs new messages too.
Only a signal that the machine is going down tells the runs apart at the stop. That would be a new feature, and has not been built.

`TestADiskThatWasCopiedAfterAStopInGoodOrderIsNotProvenWhenItIsPutBack` is the second run, and demands both halves. The obvious fix was written: a disk whose `STORE` has its last sync number, as after a stop in good order, is proven.
With it the first run served in 0.3 s, and the second read 0 for 1. It is kept as the planted bug `mark-not-needed-after-a-stop-in-good-order`. Moving the mark was not written.

The first two tests are expected to fail. So is `TestAStrayStoreDoesNotStopAGroupThatLosesAVoterAndItsLeadersProcessWithinItsRejoin`, in which a group waits in the same way for [another cause](../bugs/core/core-5-stray-store.md).

**A third reader** tried to refute the argument on a reboot in good order, and could not. Anything that B leaves with A must be revoked before B serves with C, and A cannot hear that in the second run. A counter that no restore puts back, as in a TPM, would tell the runs apart, but is neither disk nor memory.

Such a record now exists, for hosts that have a folder for it: [the anchor](../design/anchor.md). The argument stands for those that have none.
