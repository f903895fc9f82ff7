# pauses-7: with a short election timeout, a blocked data lane was found late

**How it showed.** With a timeout of 200 ms or less, both ends had their verdict only after up to 1.3 timeouts.

**Cause.** The silence that counts as failure includes four beats, and a beat is then a tenth of the timeout. That left no time for the report to the other end.

**Fix.** A single silence of the data lane is judged three beats before the timeout at the latest. Short silences add up to the same sum as before.

**Test.** `TestADataLaneThatIsBlockedEitherWayIsFoundAtBothEndsWithinAnElectionTimeout` failed in 12 cases, and passes unchanged.

**Cost.** Nothing changes with a timeout of 350 ms or more. With 200 ms or less, a busy leader that stalls for 0.7 timeouts is replaced, where that took a whole one. Asking that another lane is heard meanwhile was tried, and found nothing: a host that talks on the data lane is silent on the others.

**Attack.** Someone else looked for needless elections on two overloaded cores. The tests with short timeouts had about 240 runs in all with the fix, and as many without it, and none failed.
Six groups with a timeout of 100 ms, written to for 50 s beside twelve busy loops, had no election either way.
