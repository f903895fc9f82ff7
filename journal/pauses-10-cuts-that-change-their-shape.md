# pauses-10: partial cuts that change their shape can pause a group for over two timeouts (open)

**How it showed.** At b84169b, seed 81055164 paused a group of three for 2.14 election timeouts. The leader's links were cut afresh every 1.07 timeouts, each by chance.

**Cause.** One follower had been cut off, and lacked log. At 17.91 s the leader lost the other, which found that at 18.72 s. But the first follower's path had healed, and it had just stopped distrusting the leader, so it refused its vote.
At 18.98 s the next cut took both. The first follower needed 0.67 timeouts to find that, and had to install a snapshot after the election. So two cuts in a row each cost their own verdict. It is not [pauses-3](pauses-3-a-stranded-host.md).

**Fix.** None was written. A longer distrust would cover this run, but would let stalls at different followers add up to an election under overload.

**Test.** The seed became another run, and passes. `TestCutsThatChangeTheirShapePauseNoGroupForTwoElectionTimeouts` has four fixed cuts of the leader's paths, and pauses for 2.12 timeouts.
A search of over 600 such sequences found that one, and no other of over 1.2.
