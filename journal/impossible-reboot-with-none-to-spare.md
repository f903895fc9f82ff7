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
- *Moving the mark.* **This works, for a reboot in good order.** Once B has synced its last batch, it deletes its mark, and only then hands it to A, which keeps it in memory and gives it back once.
  The mark is never in two places, and no restore of B's disk brings it back. B cannot be proven without it, unless by a Rejoin or a vouching, which change its ticket. So a disk that reaches that mark is as good as after a restart of the process.

**Verdict.** After a crash of the machine or a loss of power it cannot be mended (`TestTwoOfThreeServeAfterOneOfThemHasLostItsPower`).
**For a reboot in good order it is an open bug** (`TestTwoOfThreeServeAfterOneOfThemHasRebootedInGoodOrder`). The remedy needs new messages, and a way to tell a host that its machine is going down. It has been neither modelled nor built.
Without that signal, as in the test, B would have to give its mark away at every stop while C is down. A mere restart of B would then need A, and stop the group if C returned and A died, which today it survives.
Both tests are expected to fail. So is `TestAStrayStoreDoesNotStopAGroupThatLosesAVoterAndItsLeadersProcessWithinItsRejoin`, in which a group waits in the same way for [another cause](core-5-stray-store.md).
