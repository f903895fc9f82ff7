# After a blackout and a vouching, the only viable candidate never won (seed 9248238)

**How it showed.** On ea7e7c7 with the trial fixes for pauses, a group of five had one host dead and one stale, and the other three were vouched for twice. Host 4 had the longest log, and never won.

**The cause.** A vouching takes the record that the best candidate quotes. Host 4 had dialled host 1 while their link was cut, and the dial waited for its next try, until 0.87 s after the faults had ended. The election timeout was 0.3 s.
So the simulated operator gave its second and last vouching before host 1 had heard host 4. From then on host 1 said that it was unproven, as status would have, and nobody asked again.

**The fix.** None in the engine. A vouching cannot cover a record that it has not seen, since that may be for a copy which started later (the mutant `seat-vouching-covers-any-record`), and `Host.Vouch` says so.
The simulator already put off the last vouching while a host was frozen or a message was late, and now does while votes wait for a dial. The documents now name a cut link among the reasons to vouch again.

**The test.** On that tree the seed fails without the change. With it the same two vouchings are given, and host 4 wins 73 ms after the second.

**The cost.** None.

**Attack.** The first form of this waited while any vote waited for a dial. A wiped host that has yet to join refuses every dial, so the wait never ended and the last vouching never came: seeds 2487, 3663 and 7100640 had no leader.
Now only a dial that began before the faults ended puts it off, which is for two seconds at most, and those seeds pass.
