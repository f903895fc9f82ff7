# pauses-17: a connection to a second machine that had vanished delayed an election

**Found by** a sweep of the simulator.

**How it showed.** Seed 133226170 paused a group of three for 883 ms, with an election timeout of 300 ms, when its leader could no longer send.

**The cause.** A second machine had run under a follower's id, and vanished 1.5 s earlier. The other follower was still connected to that one, and closed the silent connection only 2.3 s after. The two elected a leader 30 ms later.

**Open.** No fix was tried. It takes two faults, and the election timeout is well below the default.

**The test.** `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection` is expected to fail.

**The cost.** None.
