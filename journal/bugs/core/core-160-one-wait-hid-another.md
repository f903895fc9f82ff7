# core-160: status named a newer log, and hid the wait that mattered

**Found by** seed 6037, soon after ba9a1e0c. A group of four had no leader, though every host was up and no disk was old.

**The cause.** Host 3 had missed the promotion of host 4, and both had rebooted. Host 3 withheld its vote from every log, since two hosts on unaccepted stores had not answered its start. It also heeded host 4's newer log, and its status named only that.
So the operator accepted nothing. The advice, to stop host 4, would not have helped.

**The fix.** Status gives both reasons, the silent hosts first. No rule of voting changes.

**The test.** `TestStatusNamesTheSilentHostsAlsoBesideANewerLog` fails without the fix.
