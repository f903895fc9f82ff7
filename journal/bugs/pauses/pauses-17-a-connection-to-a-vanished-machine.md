# pauses-17: a connection to a second machine that had vanished delayed an election

**Found by** a sweep of the simulator.

**How it showed.** Seed 133226170 paused a group of three for 883 ms, with an election timeout of 300 ms, when its leader could no longer send.

**The cause.** A second machine had run under a follower's id, and vanished 1.5 s earlier. The other follower was still connected to that one, and closed the silent connection only 2.3 s after. The two elected a leader 30 ms later.

In that seed both followers had had one, so neither original knew that it had been replaced, and neither dialled.

**The fix** (`internal/transport/processes.go`). A peer whose boot changes back to the one before is two machines. If such a peer falls silent, its connections are closed and dialled again at once.
Doing that after any restart was rejected: a host that stalls as it starts in a rollout would lose its connections.

**The tests.** The seed had become another run, so `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection` now also has a script. Without the fix its pause is 2.2 s, and with it under the election timeout of 1 s.
A first script passed without the fix, since it asked only for a leader. `TestAFailingPathIsDialledAgainOnlyIfTwoMachinesHaveTakenTurnsOnIt` covers the real transport.
