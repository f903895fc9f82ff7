# app-5: a huge `MaxInFlight` made `Dial` hang

**How it showed.** With `MaxInFlight: math.MaxInt`, `Dial` waited until its context ended.

**The cause.** A connection takes twice that many requests, and the product overflowed, so that it took none.

**The fix.** The other side of the comparison is halved. A negative `MaxInFlight`, which hung likewise, and a negative `Patience` are refused, and a huge `Patience` can no longer overflow.

**The tests.** `TestAClientWithNoBoundOnItsRequestsWorksOrIsRefused` ran out its 5 s without the fix, and passes at once with it. `TestNegativeClientOptionsAreRefused` is new.

**The cost.** None.

**Attack.** Someone else read the options' arithmetic, and found no other overflow.
