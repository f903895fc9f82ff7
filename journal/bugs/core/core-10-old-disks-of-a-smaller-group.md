# Two old disks of five lose writes if the group then had three voters (core-10, open while the new voters are silent)

**How it showed.** Host 3 of three was down while the group grew to five, and saved writes. Hosts 1 and 2 were put back to disks from before that, and host 3 returned.
The three were every voter by their logs, elected a leader, and replaced committed entries. Two of five are a minority, which the documents took to be enough.

**The cause.** A replica knows the voters only from its own log. By that, the old disks are two of three.

**Why there is no fix.** Until they hear of the new voters, the three are in just the state of a group of three that never grew, and in which two machines have rebooted. That group must serve with no command.
To make a change of voters wait for every present voter would not help, since a dead one could then never be replaced. It would help never to count unproven voters, but every blackout would then need a vouching, which is no safer.

**The test.** `TestTwoOldDisksFromWhenTheGroupHadThreeVotersLoseNoWrite` is expected to fail. The models and the simulator put back only one disk where the voters may be few.

**Attack.** A second reader tried to refute the argument.

- *Let a change wait only for the voters that it keeps.* That stops this schedule, and a dead voter can still be removed. But the removed one then returns with its old log, which names the same three voters, and the loss is the same.
- *Count unproven voters only if all of them are unproven.* Host 3 need only have rebooted too.
- *Ask the directory, or every known host.* The directory may be on the same old disks, and a silent host would then stop every group after a blackout.

So the argument stands while the new voters are silent. It did not cover new voters that are up, which were outvoted if the three were quicker. [That is mended](core-13-witnesses.md).
