# pauses-10: partial cuts that change their shape could pause a group for over two timeouts

**How it showed.** At b84169b, seed 81055164 paused a group of three for 2.14 election timeouts. The leader's links were cut afresh every 1.07 timeouts, each by chance.

**Cause.** One follower had been cut off, and lacked log. At 17.91 s the leader lost the other, which found that at 18.72 s. But the first follower's path had healed, and it had just stopped distrusting the leader, so it refused its vote.
At 18.98 s the next cut took both. The first follower needed 0.67 timeouts to find that, and had to install a snapshot after the election. So two cuts in a row each cost their own verdict. It is not [pauses-3](pauses-3-a-stranded-host.md).

The seed became another run. In the test's four cuts, one follower hears the leader and is not heard. It is sent no entries, so the transport has nothing to judge, and it defends the leader against the other follower, whose lane is blocked.

**Fix.** A heartbeat says if the leader has not heard its receiver for a timeout. A follower that is told so for half a timeout distrusts the leader. One such follower alone elects nobody.
A longer distrust was not tried: it would let stalls at different followers add up to an election under overload.

**Test.** `TestCutsThatChangeTheirShapePauseNoGroupForTwoElectionTimeouts` paused for 2.12 timeouts, and passes unchanged. In 2,000 random sequences of five cuts, the longest pause fell from 2.0 to 1.52 timeouts.
That is a search and no proof: two cuts in a row still each cost their own verdict, as in the seed.

**Cost.** One flag that was zero. Those sequences had 2% more elections.

**Attack.** Someone else paused the leader, a follower, both followers, the leader and then a follower, and all three, for 0.7 to 3 timeouts, with idle groups. There were exactly as many elections as without the fix.
A new leader counts from its election, so its first heartbeats carry no flag, and a learner that distrusts does not campaign. Those two were only read.

**Seen again.** Seed 133101652 paused a group of five for 2.9 timeouts, with cuts that changed every 0.8. We blamed the verdicts again, wrongly. Its trace at f88932a2 shows that one verdict was enough, after 0.8 timeouts.
The links then opened for 10 ms, and the leader's entries reached two followers, so the first candidate lost. A quarter of a timeout later the old leader campaigned with the newest log. All stood back for it, voted for it in the next such instant, and waited a timeout for a winner that could not hear them.

**Second fix.** The last leader was already refused for a quarter of a timeout. If the path to it has just failed, that is now a whole timeout. With that wait during its ordeal, the seed pauses for 1.32 timeouts at f88932a2.
`TestCutsThatKeepChangingPauseNoGroupOfFiveForTwoElectionTimeouts` is now a script of those steps, in `internal/raft`, and failed without the fix.
It costs up to three quarters of a timeout where the old leader's path heals at once, and no other voter can win.
