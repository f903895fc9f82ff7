# speed-1: the idlest host became the canary, and quiet cells outran the comparison

**Who found it.** A tester of the speed work, with the scripts `speed2/1` and `speed2/3`. Both were regressions of fb7693fa, and neither was released.

**How it showed.** In five cells of three, one cell ran a command that the new build gets wrong. By the time that the rollout halted, 13 of 15 hosts ran that build. Of 60 answers 48 to 54 were wrong, and `rollout back` failed.

**The causes.** Both rules favoured whichever host was quickest, and that is the one with the least work, which tests a build least.

1. The first host to finish its snapshots became the canary. It passed without running a command.
2. Once any canary had passed, each cell went at its own pace. The quiet ones were finished before the busy one's first host was compared.

**The fix.** The first rule is deleted. A wave that gives some group its first replica of a new build must again end before the next begins, apart from one host in ten, as in 0.1.0. Later waves overlap as before.

**The cost.** All wait for the planned canary's snapshots, and for the slowest host of the first whole wave. On thirty machines that wave took 30 and 59 s, where its median host took 28 and 49.

**What is left.** With ten or more cells, the one host in ten that is left behind may be the only one that runs the faulty command, as `speed2/4` shows. By its code, version 0.1.0 has the same gap. Closing it would break the promise that a straggler holds up only its peers.

**The tests.** `TestTheCanaryStaysThoughOtherHostsHaveTheirSnapshotsLongBeforeIt` and `TestNoCellGetsASecondHostOfANewBuildBeforeEachHasComparedItsFirst`, and both scripts.
The test of the deleted rule went with it. Four tests of `cell_pace_test.go` held up a cell's first host, and now hold up its second.
