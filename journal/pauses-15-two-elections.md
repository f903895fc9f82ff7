# pauses-15: two silent hosts of five once cost two elections (open)

**How it showed.** At 329d2b68, in seed 122018172, one of 40,000. None of 245,000 seeds had that at f331ca7.

**Cause.** Not traced. The seed still fails without the fix of pauses-10, and without that of core-36. No mend was tried.

**Test.** `TestTwoSilentHostsOfFiveCostOneElection`.
