# service-42: doors name a master that serves nothing

**Found by** the door's authors as a suspicion, and shown by an independent tester on real processes.

**How it showed.** Of three hosts, the one whose door was master for the client's machine came back on an empty folder, with no `STATE.cluster`, and could reach no peer.
While it was down, the other doors named another master. Once its door listened, they named it again, and redis-py's cluster client got `ERR not run: the door has not reached the hosts`. No answer was wrong.

**The cause.** `doorCheck` takes a door for sound if it accepts a TCP connection.

**The fix** is that of [service-47](service-47-doors-name-the-wrong-master.md): the door itself is asked.

**The test.** `TestADoorThatHasReachedNoHostIsNotNamedAsMaster`.
