# flakes-100: three tests of the transport read the log before it was written

**Who found it.** Repeats of each test on busy cores. `TestAFloodOfRefusalsMakesFewLines` failed once in 286 runs, with "0 lines".

**The cause was in the test.** The transport closes a refused connection first, and then logs why. The test counted the lines as soon as its last connection had been closed, 20 ms after the first.
Only five lines pass the throttle, and they queue behind each other. So if the first writer is off its core for that long, there is none yet.

**The same mistake elsewhere.** With a delay of 300 ms planted before each line, this test fails, and so do `TestABlackHoledConnectionIsReplacedAndIsNoHint` and `TestASilentConnectionThatHasBecomeABlackHoleIsReplacedWhenItIsUsed`. A connection can be replaced before its end is logged.

**The fix.** All three wait for the line, and pass with the delay. They are as strict as before: the hints are checked after the line, and the flood's lines are counted once the transport has closed, so that late ones count too.
