# pauses-17: a connection to a second machine that had vanished delayed an election

**Found by** a sweep of the simulator.

**How it showed.** Seed 133226170 paused a group of three for 883 ms, with an election timeout of 300 ms, when its leader could no longer send.

**The cause.** A second machine had run under a follower's id, and vanished 1.5 s earlier. The other follower was still connected to that one, and closed the silent connection only 2.3 s after. The two elected a leader 30 ms later.

Every timer of an election scales with its timeout, but the watchdog's 2 s and the detector's 150 beats did not shrink with it.
In that seed both followers had had one, so neither original knew that it had been replaced, and neither dialled.

**The fix.** A peer that should speak, and is silent on every lane for one and a half timeouts, is dialled again. That time is the one that the watchdog already used for long timeouts, and replaces `lostBeats`.
A peer should speak if it has kept a rhythm, and now also if it was talking on the data lane. The watchdog keeps its 2 s for a single connection, which can stall that long on a full link.
The simulator had ignored this verdict of the detector, and now obeys it.
**The fix** (`internal/transport/processes.go`). A peer whose boot changes back to the one before is two machines. If such a peer falls silent, its connections are closed and dialled again at once.
Doing that after any restart was rejected: a host that stalls as it starts in a rollout would lose its connections.

**The test.** The seed was lost. `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection` is now a script, with a leader that cannot send and one in a crash loop. 32 of its 60 runs failed without the fix.
On real processes with a timeout of 300 ms, a firewall dropped the followers' connections, and the leader was killed 0.6 s later. Writes paused for 4.3 and 6.6 s before, and 19 to 32 ms after, also with one host of 93481c62.

**The cost.** A host that is frozen or cut off for 1.5 timeouts must connect anew, where that took 2 to 3 s of silence.

**What is left.** If only one end has given a dead connection up, and dials again under the same boot, the other goes on sending on its own until the watchdog closes that. A first form of the script showed that in 2 runs of 60.
To switch to the newest connection would reorder messages when both ends dial at once. An idle connection that dies in its first second is likewise left to the watchdog.
**The tests.** The seed had become another run, so `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection` now also has a script. Without the fix its pause is 2.2 s, and with it under the election timeout of 1 s.
A first script passed without the fix, since it asked only for a leader. `TestAFailingPathIsDialledAgainOnlyIfTwoMachinesHaveTakenTurnsOnIt` covers the real transport.
