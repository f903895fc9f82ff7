# flakes-102: a test expected a refusal from a port that it had given up

**Who found it.** Repeats of each test beside many others, with random delays planted around locks. `TestDownFollowsTheLastMessageOfEveryLane` failed once in 1,144 runs: it "gave up waiting until a dial has been refused".

**The likely cause was in the test.** It closes a host, and has the other dial that host's port once. Any test that listens on a free port in that moment can be given it, and the dial is then not refused.
The failure left no log of the dial, so this is inferred. With the same delays in a network namespace of its own the test passed 40,000 runs, and with a listener planted on that port it failed with the same words.

**The fix.** That host's dialler now refuses by itself. The checks are unchanged. The test passes beside the planted listener, and still fails if a refused dial gives the hint while a reader is left.
